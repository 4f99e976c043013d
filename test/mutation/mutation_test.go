//go:build linux

// Package mutation_test shows that a lab run on real processes can fail: it runs
// relays in which one protocol rule is switched off, and expects the checker's verdict.
package mutation_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/mutation"
)

// runLab runs a trace on relays in which rule is switched off. It returns the verdict of
// "lab check", and requires that "lab run" and "lab check" fail if it has a violation.
func runLab(t *testing.T, binary, tracePath string, rule mutation.Rule) check.Result {
	t.Helper()
	directory := t.TempDir()
	// The lab passes no RELAYMESH_ variable to its relays.
	wrapper, err := filepath.Abs("testdata/relay.sh")
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), binary, "lab", "run", tracePath, "--binary", wrapper, "--out", directory, "--relay-nice", "0")
	command.Env = append(os.Environ(), "MUTATION_BINARY="+binary, fmt.Sprint("MUTATION_RULE=", rule))
	output, runError := command.CombinedOutput()
	t.Logf("%s", output)

	output, checkError := exec.CommandContext(t.Context(), binary, "lab", "check", "--json", tracePath, filepath.Join(directory, history.FileName)).Output()
	var report struct{ Check check.Result }
	require.NoError(t, json.Unmarshal(output, &report), "lab check: %v", checkError)
	assert.Equal(t, report.Check.HasPassed(), runError == nil, "lab run: %v", runError)
	assert.Equal(t, report.Check.HasPassed(), checkError == nil, "lab check: %v", checkError)
	return report.Check
}

func TestCheckerReportsMissingRule(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "relaymesh")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-tags", "mutation", "-o", binary, "../../cmd/relaymesh").CombinedOutput()
	require.NoError(t, err, "%s", output)

	for _, testCase := range []struct {
		rule         mutation.Rule
		tracePath    string
		expectedKind check.Kind
	}{
		{mutation.Lease, "testdata/ghost.jsonl", check.Stale},
		{mutation.ChainTranslation, "testdata/mixed-line.jsonl", check.WrongChain},
		{mutation.Lease, "testdata/mixed-line.jsonl", check.StalePublication},
		// Both publishers stay for more than check.StaleLimit after time 0, however long the preload
		// takes. The start of a younger publication would be a check.NameReappearance.
		{mutation.RestartGate, "testdata/reappearance.jsonl", check.Reappearance},
	} {
		name := fmt.Sprintf("%s/%s", testCase.rule, testCase.expectedKind)
		t.Run(name+"/on", func(t *testing.T) {
			t.Parallel()
			assert.Empty(t, runLab(t, binary, testCase.tracePath, "").Violations)
		})
		t.Run(name+"/off", func(t *testing.T) {
			t.Parallel()
			assert.Contains(t, runLab(t, binary, testCase.tracePath, testCase.rule).ViolationCounts, testCase.expectedKind)
		})
	}
}
