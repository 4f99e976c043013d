//go:build interop

package js

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// clientKind selects a script in src and its transport.
type clientKind struct{ runtime, transport string }

var clientKinds = []clientKind{{"node", "websocket"}, {"chromium", "websocket"}, {"chromium", "webtransport"}}

// getName is also the path that a publisher of this kind announces.
func (k clientKind) getName() string { return k.runtime + "-" + k.transport }

type client struct {
	t      *testing.T
	kind   clientKind
	input  io.WriteCloser
	output testsupport.OutputBuffer
}

// history is what a client has reported. Its maps are keyed by broadcast path.
type history struct {
	connection    string
	isClosed      bool
	errors        []string
	requests      []string // The names of the tracks for which a publisher was asked.
	announcements map[string][]string
	groups        map[string][]int
	lastTimes     map[string]time.Time // By event type, as the client's process printed them.
}

func (m *mesh) startClient(kind clientKind, role string, target *relay, url string, idlePaths ...string) *client {
	started := m.launchClient(kind, role, target, idlePaths...)
	started.sendCommand(url)
	return started
}

// launchClient starts a client whose first command is its URL. It reports "ready" before it reads that.
func (m *mesh) launchClient(kind clientKind, role string, target *relay, idlePaths ...string) *client {
	t := m.t
	options := map[string]any{"role": role, "transport": kind.transport, "path": kind.getName(), "idlePaths": idlePaths}
	if role == m.lite04Role {
		options["version"] = "moq-lite-04"
	}
	var browserArguments []string
	if kind.runtime == "chromium" {
		browserPath, err := exec.LookPath("chromium")
		require.NoError(t, err)
		browserArguments = []string{browserPath}
	}
	environment := os.Environ()
	if !m.isDev { // Each runtime and transport has its own way to trust a private CA's certificate.
		certificate := readCertificate(t, target.certificatePath)
		keyHash := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
		options["certificateHash"] = fmt.Sprintf("%x", sha256.Sum256(certificate.Raw))
		browserArguments = append(browserArguments, "--ignore-certificate-errors-spki-list="+base64.StdEncoding.EncodeToString(keyHash[:]))
		environment = append(environment, "NODE_EXTRA_CA_CERTS="+filepath.Join(m.directory, "ca.crt"))
	}
	encodedOptions, err := json.Marshal(options)
	require.NoError(t, err)

	started := &client{t: t, kind: kind}
	command := exec.Command("node", append([]string{"dist/" + kind.runtime + ".js", string(encodedOptions)}, browserArguments...)...)
	command.Env, command.Stdout = environment, &started.output
	started.input, err = command.StdinPipe()
	require.NoError(t, err)
	testsupport.StartProcess(t, command, started.input.Close)
	return started
}

func readCertificate(t *testing.T, path string) *x509.Certificate {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	block, _ := pem.Decode(content)
	require.NotNil(t, block)
	certificate, err := x509.ParseCertificate(block.Bytes)
	require.NoError(t, err)
	return certificate
}

func (c *client) sendCommand(command string) {
	_, err := fmt.Fprintln(c.input, command)
	require.NoError(c.t, err)
}

func (c *client) getHistory() history {
	result := history{announcements: map[string][]string{}, groups: map[string][]int{}, lastTimes: map[string]time.Time{}}
	for line := range strings.Lines(c.output.String()) {
		if !strings.HasSuffix(line, "\n") {
			break
		}
		var event struct {
			Type, Path, Detail string
			Sequence           int
			Time               time.Time
		}
		assert.NoError(c.t, json.Unmarshal([]byte(line), &event), line)
		result.lastTimes[event.Type] = event.Time
		switch event.Type {
		case "ready", "unpublished", "tab-closed":
		case "connected":
			result.connection = event.Detail
		case "closed":
			result.isClosed = true
		case "start", "end":
			result.announcements[event.Path] = append(result.announcements[event.Path], event.Type)
		case "request":
			result.requests = append(result.requests, event.Path)
		case "group":
			result.groups[event.Path] = append(result.groups[event.Path], event.Sequence)
		default:
			result.errors = append(result.errors, line)
		}
	}
	return result
}

// waitForGroups waits for groupCount further complete groups of each path.
func (c *client) waitForGroups(groupCount int, paths ...string) {
	c.t.Helper()
	initial := c.getHistory()
	waitUntil(c.t, func(collect *assert.CollectT) {
		current := c.getHistory()
		for _, path := range paths {
			assert.GreaterOrEqual(collect, len(current.groups[path])-len(initial.groups[path]), groupCount,
				"groups of %s at %s; announcements %v, errors %v", path, c.kind.getName(), current.announcements, current.errors)
		}
	})
}

// requireAnnouncements waits until each path, and no other, has had exactly the expected events.
func (c *client) requireAnnouncements(paths []string, expectedEvents ...string) {
	c.t.Helper()
	expected := map[string][]string{}
	for _, path := range paths {
		expected[path] = expectedEvents
	}
	waitUntil(c.t, func(collect *assert.CollectT) {
		assert.Equal(collect, expected, c.getHistory().announcements, "at %s", c.kind.getName())
	})
}
