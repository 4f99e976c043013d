//go:build interop

package moqt

import (
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
)

// expectedFailures are explained in docs/moqt.md.
var expectedFailures = map[string]bool{"namespace-discovery": true}

// tapResult matches one case of TAP output, with its indented details.
var tapResult = regexp.MustCompile(`(?m)^(not )?ok \d+ - (\S+)( # SKIP)?.*\n(?:  .*\n)*`)

func TestPublicSuites(t *testing.T) {
	for name, suite := range map[string]struct {
		command   []string
		scheme    string
		caseCount int
	}{
		"moq-test-client over WebTransport":  {[]string{"moq-test-client"}, "https", 18},
		"moq-test-client over raw QUIC":      {[]string{"moq-test-client"}, "moqt", 18},
		"aiomoqt draft 18 over WebTransport": {[]string{"moq-interop-client", "--draft", "18"}, "https", 37},
		"aiomoqt draft 18 over raw QUIC":     {[]string{"moq-interop-client", "--draft", "18"}, "moqt", 37},
		"aiomoqt draft 22 over WebTransport": {[]string{"moq-interop-client", "--draft", "22"}, "https", 37},
		"aiomoqt draft 22 over raw QUIC":     {[]string{"moq-interop-client", "--draft", "22"}, "moqt", 37},
	} {
		for layout, endCount := range map[string]int{"one relay": 1, "three relays": 2} {
			t.Run(name+" at "+layout, func(t *testing.T) {
				t.Parallel()
				first, _, last := startMesh(t, binaryPath)
				url := suite.scheme + "://" + startBalancer(t, []meshRelay{first, last}[:endCount]...)
				// Its exit code only says whether any case has failed.
				output, _ := exec.CommandContext(t.Context(), suite.command[0], append(suite.command[1:], "--relay", url, "--tls-disable-verify")...).Output()
				results, passedCount := tapResult.FindAllStringSubmatch(string(output), -1), 0
				assert.Len(t, results, suite.caseCount, string(output))
				for _, result := range results {
					if result[1]+result[3] == "" {
						passedCount++
					} else if !expectedFailures[result[2]] {
						t.Error(result[0])
					}
				}
				t.Logf("%d of %d cases passed", passedCount, len(results))
			})
		}
	}
}
