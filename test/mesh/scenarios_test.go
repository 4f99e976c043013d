//go:build linux

package mesh_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/report"
	"github.com/relaymesh/relaymesh/internal/lab/scenario"
)

// Built-in scenarios within these limits run as tests: the demo, the named failures and the field failures.
const (
	maxRelayCount           = 20
	maxDurationMilliseconds = 60_000
)

func TestScenariosKeepThePromises(t *testing.T) {
	t.Parallel()
	for _, name := range scenario.ListBuiltIn() {
		loaded, err := scenario.Load(name, nil)
		require.NoError(t, err)
		if loaded.Topology.Relays > maxRelayCount || loaded.DurationMS > maxDurationMilliseconds {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			startLab(t, name).requireSuccessWithFrames(t)
		})
	}
}

func TestScenariosKeepThePromisesWithTheDefaultDrain(t *testing.T) {
	wrapperPath := writeRelayWrapper(t, binaryPath, "unset RELAYMESH_DRAIN_TIMEOUT")
	t.Parallel()
	for _, source := range []string{"drain", "testdata/default-drain.toml"} {
		t.Run(filepath.Base(source), func(t *testing.T) {
			t.Parallel()
			startLab(t, source, "--binary", wrapperPath).requireSuccessWithFrames(t)
		})
	}
}

func (l *labRun) requireSuccessWithFrames(t *testing.T) {
	l.requireSuccess(t)
	content, err := os.ReadFile(l.getPath(report.JSONFileName))
	require.NoError(t, err)
	var result report.Report
	require.NoError(t, json.Unmarshal(content, &result))
	require.Positive(t, result.Subscribers.ReceivedFrames, l.output.String())
	require.Zero(t, result.Check.StalledSubscriptions, l.output.String())
}

// writeRelayWrapper returns a script that runs shellCommand and then relayPath. Call it before t.Parallel:
// a child that is forked during the write would make the script's exec fail with ETXTBSY.
func writeRelayWrapper(t *testing.T, relayPath, shellCommand string) string {
	path := filepath.Join(t.TempDir(), "relay")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "#!/bin/sh\n%s\nexec '%s' \"$@\"\n", shellCommand, relayPath), 0o755))
	return path
}
