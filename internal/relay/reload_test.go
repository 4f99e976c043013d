package relay_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/relay"
)

func TestAdminTokensStayRequiredUntilTheirReplacementApplies(t *testing.T) {
	runVirtualCases(t, map[string]func(*config.Settings){
		"admin-tls":    func(settings *config.Settings) { settings.AdminTLS = true },
		"admin-listen": func(settings *config.Settings) { settings.AdminListen = "127.0.0.1:1" },
		"admin-write":  func(settings *config.Settings) { settings.AdminWrite = !settings.AdminWrite },
	}, func(t *testing.T, changeSettings func(*config.Settings)) {
		const token = "0123456789abcdef"
		tokenPath := filepath.Join(t.TempDir(), "admin.token")
		require.NoError(t, os.WriteFile(tokenPath, []byte(token), 0o600))
		r := startRelay(t, "a", func(options *relay.Options) { options.Settings.AdminTokenFile = tokenPath })
		r.settings.AdminTokenFile = ""
		changed := r.settings
		changeSettings(&changed)
		for range 2 {
			require.NoError(t, r.Reload(changed))
			require.Equal(t, []string{token}, r.GetAdminPolicy().Tokens)
		}
		r.reloadSettings()
		require.False(t, r.GetAdminPolicy().RequiresCredentials())
	})
}
