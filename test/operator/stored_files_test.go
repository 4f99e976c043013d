//go:build unix

package operator_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Each directory in testdata has the output of the release with that version: relay.toml of `config check --print`,
// the JSON Lines files of `lab run scenario.toml`, and report.json of `lab check --json`.
func TestFilesOfEarlierReleasesKeepTheirContent(t *testing.T) {
	for _, version := range []string{"0.1.0", "0.2.0", "0.3.0"} {
		t.Run(version, func(t *testing.T) {
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/"+version)))
			t.Chdir(directory)
			readText := func(name string) string {
				content, err := os.ReadFile(name)
				require.NoError(t, err)
				return strings.TrimSpace(string(content))
			}

			// A stored certificate would expire, so this build issues the credentials that relay.toml names.
			runCommand(t, 0, "cert", "ca")
			runCommand(t, 0, "cert", "relay", "fra-1")
			runCommand(t, 0, "cert", "relay", "public", "--host", "127.0.0.1")
			runCommand(t, 0, "token", "key")
			actualSettings := runCommand(t, 0, "config", "check", "relay.toml", "--print")
			assert.Subset(t, strings.Split(actualSettings, "\n"), strings.Split(readText("relay.toml"), "\n"))

			assert.Equal(t, readText("trace.jsonl"), runCommand(t, 0, "lab", "generate", "scenario.toml"))

			var expectedReport, actualReport any
			require.NoError(t, json.Unmarshal([]byte(readText("report.json")), &expectedReport))
			require.NoError(t, json.Unmarshal([]byte(runCommand(t, 0, "lab", "check", "trace.jsonl", "history.jsonl", "--json")), &actualReport))
			assert.Subset(t, listJSONValues("", actualReport), listJSONValues("", expectedReport))
		})
	}
}

// listJSONValues returns "PATH=VALUE" for each scalar in value, whose own path is path.
// Numbers have 9 significant digits, because fused multiply-add changes the last ones on some architectures.
func listJSONValues(path string, value any) (values []string) {
	switch value := value.(type) {
	case map[string]any:
		for key, member := range value {
			values = append(values, listJSONValues(path+"."+key, member)...)
		}
	case []any:
		for index, element := range value {
			values = append(values, listJSONValues(fmt.Sprintf("%s[%d]", path, index), element)...)
		}
	case float64:
		values = append(values, fmt.Sprintf("%s=%.9g", path, value))
	default:
		values = append(values, fmt.Sprintf("%s=%v", path, value))
	}
	return values
}
