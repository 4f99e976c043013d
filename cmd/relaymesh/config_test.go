package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestConfigCheckRefusesAnAccessLogThatCannotBeOpened(t *testing.T) {
	t.Chdir(t.TempDir())
	checkAccessLog := func(path string) error {
		require.NoError(t, os.WriteFile("relay.toml", []byte("dev = true\nname = 'a'\naccess-log = '"+path+"'"), 0o600))
		return (&configCheckCommand{Path: "relay.toml"}).Run()
	}
	for _, path := range []string{"missing/access.log", "relay.toml/access.log", "."} {
		assert.ErrorContains(t, checkAccessLog(path), "access-log", path)
	}
	require.NoError(t, checkAccessLog("access.log"))
	assert.NoFileExists(t, "access.log")
}
