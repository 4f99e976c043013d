package config_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPolicyIsLoadedFromEachSource(t *testing.T) {
	t.Setenv("RELAYMESH_BACKUP_PEER", "b,c")
	settings, err := loadFile(t, "name = 'fra-1'\ndev = true\npeer-cost = ['a=2.5', 'b=1000']", "--no-transit")
	require.NoError(t, err)
	assert.True(t, settings.NoTransit)

	type linkPolicy struct {
		cost     time.Duration
		isBackup bool
	}
	for peerName, expected := range map[string]linkPolicy{"a": {2500 * time.Microsecond, false}, "b": {time.Second, true}, "c": {0, true}, "d": {}} {
		cost, isBackup := settings.GetLinkPolicy(peerName)
		assert.Equal(t, expected, linkPolicy{cost, isBackup}, peerName)
	}
}
