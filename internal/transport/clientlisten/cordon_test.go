package clientlisten

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCordonRefusesOnlyNewSessionsUntilItIsUndone(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, kind string) {
		f := newFixture(t, nil)
		_, server, _ := f.connectPair(kind, "/")
		f.listener.SetCordoned(true)
		_, err := f.dialSession(kind, "/")
		require.Error(t, err)
		require.NoError(t, pingClient(f.ctx, server))

		f.listener.SetCordoned(false)
		_, server, _ = f.connectPair(kind, "/")
		require.NoError(t, pingClient(f.ctx, server))
	})
}
