//go:build linux

package faults_test

import (
	"context"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestCommandsFailForANameThatNoBroadcastCanHave(t *testing.T) {
	t.Parallel()
	relay := startRelay(t, "a")
	for _, commandName := range []string{"publish", "subscribe", "watch"} {
		t.Run(commandName, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), setupTimeout)
			defer cancel()
			for _, name := range []string{"live/*", ".relaymeshx"} {
				command := exec.CommandContext(ctx, binaryPath, commandName, name, "--dev", "--relay", "https://"+relay.clientAddress)
				assert.Contains(t, testsupport.RunCommand(t, command, 1), "invalid name")
			}
		})
	}
}

func TestCommandsFailForAnArgumentThatIsNotUTF8(t *testing.T) {
	t.Parallel()
	relay := startRelay(t, "a")
	ctx, cancel := context.WithTimeout(t.Context(), setupTimeout)
	defer cancel()
	for _, arguments := range [][]string{{"publish", "caf\xe9"}, {"subscribe", "live/a", "--track=caf\xe9"}, {"watch", "caf\xe9"}} {
		command := exec.CommandContext(ctx, binaryPath, append(arguments, "--dev", "--relay", "https://"+relay.clientAddress)...)
		assert.Contains(t, testsupport.RunCommand(t, command, 1), `caf\xe9" is not valid UTF-8`)
	}
}
