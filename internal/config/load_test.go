package config_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/relaymesh/relaymesh/internal/config"
)

func parseFlags(t *testing.T, arguments ...string) *config.Flags {
	t.Helper()
	var command struct{ config.Flags }
	_, err := kong.Must(&command).Parse(arguments)
	require.NoError(t, err)
	return &command.Flags
}

// loadFile loads content as relay.toml in a new working directory.
func loadFile(t *testing.T, content string, arguments ...string) (config.Settings, error) {
	t.Helper()
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("relay.toml", []byte(content), 0o600))
	return parseFlags(t, append(arguments, "--config", "relay.toml")...).LoadSettings()
}

func newDevSettings() config.Settings {
	settings := config.NewSettings()
	settings.Name, settings.Dev = "fra-1", true
	settings.Listen, settings.PeerListen = "127.0.0.1:4443", "127.0.0.1:4444"
	return settings
}

func TestLoadPrefersFlagsToEnvironmentToFile(t *testing.T) {
	t.Setenv("RELAYMESH_NAME", "from-environment")
	t.Setenv("RELAYMESH_PEER", "127.0.0.1:2,[::1]:3")
	actual, err := loadFile(t, `
name = "from-file"
dev = true
peer = ["127.0.0.1:1"]
protocol = "v1"
log-level = "debug"
max-broadcasts = 3_000_000
`, "--name", "fra-1", "--log-level", "info", "--anonymous-get", "a,b", "--anonymous-get", "")
	require.NoError(t, err)

	expected := newDevSettings()
	expected.Peers = []string{"127.0.0.1:2", "[::1]:3"}
	expected.Protocol = config.ProtocolV1
	expected.LogLevel = slog.LevelInfo // The zero value, which must still override the file.
	expected.MaxBroadcasts = 3_000_000
	expected.AnonymousGet = []string{"a,b", ""}
	assert.Equal(t, expected, actual)
}

func TestVariablesListAudiencesAndIssuers(t *testing.T) {
	t.Setenv("RELAYMESH_TOKEN_AUDIENCE", "first, second,")
	t.Setenv("RELAYMESH_TOKEN_ISSUER", "ignored")
	actual, err := loadFile(t, "name = 'fra-1'\ndev = true\ntoken-key = ['https://login.example/keys']", "--token-issuer", "a,b")
	require.NoError(t, err)
	assert.Equal(t, []string{"first, second,", "first", "second"}, actual.TokenAudiences)
	assert.Equal(t, []string{"a,b"}, actual.TokenIssuers)
}

func TestLoadIgnoresEmptyEnvironmentVariable(t *testing.T) {
	t.Setenv("RELAYMESH_ANONYMOUS_PUT", "")
	t.Setenv("RELAYMESH_NAME", "")
	actual, err := loadFile(t, "name = 'fra-1'\ndev = true")
	require.NoError(t, err)
	assert.Equal(t, newDevSettings(), actual)
}

func TestLoadAcceptsWindowsFiles(t *testing.T) {
	const content = "name = 'fra-1'\r\n\r\ndev = true\r\n"
	utf16Content, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(content)
	require.NoError(t, err)
	for _, encoded := range []string{content, "\uFEFF" + content, utf16Content} {
		actual, err := loadFile(t, encoded)
		require.NoError(t, err)
		assert.Equal(t, newDevSettings(), actual)
	}
}

func TestLoadResolvesPathsAgainstFileDirectoryAndRereadsFile(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "relay.toml")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "all.pem"), nil, 0o600))
	flags := parseFlags(t, "--config", path, "--name", "fra-1")
	for _, peer := range []string{"127.0.0.1:1", "127.0.0.1:2"} {
		content := "tls-ca = 'all.pem'\ntls-cert = 'all.pem'\ntls-key = 'all.pem'\npeer = ['" + peer + "']"
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		actual, err := flags.LoadSettings()
		require.NoError(t, err)

		expected := config.NewSettings()
		expected.Name, expected.Listen, expected.PeerListen, expected.Peers = "fra-1", ":4443", ":4444", []string{peer}
		pemPath := filepath.Join(directory, "all.pem")
		expected.TLSCA, expected.TLSCert, expected.TLSKey = pemPath, pemPath, pemPath
		assert.Equal(t, expected, actual)
		assert.Equal(t, "127.0.0.1:4445", actual.AdminListen)
	}
}

func TestLoadReportsKeyAndLine(t *testing.T) {
	for line, expected := range map[string]string{
		`colour = "red"`:                        `unknown key "colour"`,
		`Peer_Listen = "127.0.0.1:1"`:           `unknown key "Peer_Listen"; did you mean "peer-listen"?`,
		`peers = []`:                            `unknown key "peers"; did you mean "peer"?`,
		`[limits]`:                              `unknown table "limits"`,
		`peer = "127.0.0.1:1"`:                  `peer: expected an array of strings`,
		`peer = [4444]`:                         `peer: expected an array of strings`,
		`listen = 4443`:                         `listen: expected a quoted string`,
		`max-broadcasts = "many"`:               `max-broadcasts: expected an integer`,
		`max-broadcasts = 5_000_000`:            `max-broadcasts: expected at most 4194304, got 5000000`,
		`max-broadcasts = 0`:                    `max-broadcasts: expected a positive integer, got 0`,
		`max-cache-mib = 8796093022208`:         `max-cache-mib: expected at most 8796093022207, got 8796093022208`,
		`peer-listen = "127.0.0.1:4443"`:        `peer-listen: "127.0.0.1:4443" overlaps listen "127.0.0.1:4443"`,
		`admin-listen = "127.0.0.1:4443"`:       `admin-listen: "127.0.0.1:4443" overlaps listen "127.0.0.1:4443"`,
		`protocol = "v3"`:                       `protocol: expected v1 or v2, got "v3"`,
		`protocol = v2`:                         ``,
		`name = "again"`:                        `name: `,
		`log-level = "loud"`:                    `log-level: `,
		`listen = "127.0.0.1"`:                  `listen: expected HOST:PORT`,
		`listen = "127.0.0.1:65536"`:            `listen: expected a port`,
		`listen = ":4443"`:                      `listen: ":4443" is not a loopback address`,
		`peer-listen = "0.0.0.0:1"`:             `peer-listen: "0.0.0.0:1" is not a loopback address`,
		`admin-listen = "[::]:1"`:               `admin-listen: "[::]:1" is not a loopback address`,
		`peer = ["localhost.example:1"]`:        `peer: "localhost.example:1" is not a loopback address`,
		`peer = ["127.0.0.1:0"]`:                `peer: expected a host and a non-zero port`,
		`peer = ["localhost:1", "localhost:1"]`: `peer: "localhost:1" is listed twice`,
		`token-key = ["absent.jwk"]`:            `token-key: open absent.jwk: `,
		`public-cert = "relay.toml"`:            `public-cert: requires public-key`,
		`no-transit = "yes"`:                    `no-transit: expected`,
		`peer-cost = ["a"]`:                     `peer-cost: expected NAME=MILLISECONDS with 0 to 1000 milliseconds, got "a"`,
		`peer-cost = ["a=-1"]`:                  `peer-cost: expected NAME=MILLISECONDS`,
		`peer-cost = ["a=1001"]`:                `peer-cost: expected NAME=MILLISECONDS`,
		`peer-cost = ["a=NaN"]`:                 `peer-cost: expected NAME=MILLISECONDS`,
		`peer-cost = ["a=5ms"]`:                 `peer-cost: expected NAME=MILLISECONDS`,
		`peer-cost = ["a=1", "a=2"]`:            `peer-cost: "a" has two costs`,
		`peer-cost = ["a:4444=1"]`:              `peer-cost: `,
		`backup-peer = ["a:4444"]`:              `backup-peer: `,
		`public-key = "relay.toml"`:             `public-key: requires public-cert`,
	} {
		t.Run(line, func(t *testing.T) {
			_, err := loadFile(t, "name = 'fra-1'\r\ndev = true\r\n# comment\r\n"+line+"\r\n")
			assert.ErrorContains(t, err, "relay.toml:4: "+expected)
		})
	}
}

func TestLoadReportsEveryErrorWithItsSource(t *testing.T) {
	t.Setenv("RELAYMESH_PROTOCOL", "v3")
	_, err := loadFile(t, "dev = true\nname = 'fra 1'\nprotocol = 'v1'", "--dev=false", "--max-broadcasts", "0")
	require.Error(t, err)
	lines := strings.Split(err.Error(), "\n")
	require.Len(t, lines, 4)
	assert.Regexp(t, `^relay.toml:2: name: `, lines[0])
	assert.Regexp(t, `^RELAYMESH_PROTOCOL: protocol: `, lines[1])
	assert.Regexp(t, "^tls-ca, tls-cert, tls-key: missing.*`relaymesh cert", lines[2])
	assert.Regexp(t, `^--max-broadcasts: `, lines[3])
}

func TestLoadAcceptsOnePortOnlyOnSeparateAddresses(t *testing.T) {
	const content = "name = 'fra-1'\ntls-ca = 'relay.toml'\ntls-cert = 'relay.toml'\ntls-key = 'relay.toml'"
	for addresses, isAccepted := range map[[2]string]bool{
		{"127.0.0.1:5000", "127.0.0.2:5000"}: true,
		{":0", ":0"}:                         true,
		{":5000", "127.0.0.2:5000"}:          false,
		{"127.0.0.1:5000", "0.0.0.0:5000"}:   false,
	} {
		_, err := loadFile(t, content, "--listen", addresses[0], "--peer-listen", addresses[1])
		assert.Equal(t, isAccepted, err == nil, "%q: %v", addresses, err)
	}
}

func TestLoadRequiresCompleteCredentials(t *testing.T) {
	_, err := loadFile(t, "name = 'fra-1'\ndev = true\ntls-ca = 'relay.toml'")
	assert.EqualError(t, err, "tls-cert, tls-key: missing; tls-ca, tls-cert and tls-key must be set together")
}

func TestEachSettingHasOneName(t *testing.T) {
	var expectedFlags, actualFlags []string
	for _, field := range reflect.VisibleFields(reflect.TypeFor[config.Settings]()) {
		if key := field.Tag.Get("toml"); key != "" {
			expectedFlags = append(expectedFlags, key+" RELAYMESH_"+strings.ToUpper(strings.ReplaceAll(key, "-", "_")))
		}
	}
	for _, flag := range kong.Must(&config.Settings{}, kong.NoDefaultHelp()).Model.Flags {
		actualFlags = append(actualFlags, flag.Name+" "+strings.Join(flag.Envs, " "))
	}
	assert.Equal(t, expectedFlags, actualFlags)
}

func TestListOfDeniedClientsDeniesEachName(t *testing.T) {
	const file = "name = 'a'\ndev = true\ndeny-client = ['Doe, Jane']"
	assertDenied := func(expected []string, arguments ...string) {
		actual, err := loadFile(t, file, arguments...)
		require.NoError(t, err)
		assert.Equal(t, expected, actual.DeniedClients)
	}
	assertDenied([]string{"Doe, Jane"})
	assertDenied([]string{"alice, bob,", "carol", "alice", "bob"}, "--deny-client", "alice, bob,", "--deny-client", "carol")
	t.Setenv("RELAYMESH_DENY_CLIENT", "alice,bob")
	assertDenied([]string{"alice,bob", "alice", "bob"})
}
