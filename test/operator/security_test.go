//go:build unix

package operator_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func formatCertificateKeys(name string) string {
	return fmt.Sprintf("tls-ca = '%s/ca.crt'\ntls-cert = '%[1]s/%[1]s.crt'\ntls-key = '%[1]s/%[1]s.key'\n", name)
}

func TestRelayDoesNotStartWithoutItsOwnCredentials(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, 0, "cert", "ca")
	runCommand(t, 0, "cert", "relay", "other", "--host", "127.0.0.1")
	arguments := []string{"relay", "--name", "a", "--listen", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0"}
	assert.Contains(t, runCommand(t, 1, arguments...), "`relaymesh cert`")
	assert.Contains(t, runCommand(t, 1, append(arguments, "--tls-ca", "ca.crt", "--tls-cert", "other.crt", "--tls-key", "other.key")...),
		`is the certificate of relay "other"`)
}

func TestOnlyCredentialsOfTheMeshAreAdmitted(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, directory := range []string{"mesh", "foreign"} {
		runCommand(t, 0, "cert", "ca", "--out", directory)
		runCommand(t, 0, "cert", "relay", directory, "--host", "127.0.0.1", "--out", directory)
		runCommand(t, 0, "cert", "client", "camera", "--root", "site", "--put", "door", "--get", "", "--out", directory)
	}
	relay := startRelay(t, "mesh", formatCertificateKeys("mesh"))
	foreign := startRelay(t, "foreign", formatCertificateKeys("foreign")+fmt.Sprintf("peer = [%q]", relay.peerAddress))
	dev := startRelay(t, "dev", fmt.Sprintf("dev = true\npeer = [%q]", relay.peerAddress)) // It accepts any issuer, so only the listener can refuse.
	foreign.WaitForLog(t, `dialing a peer failed.*unknown authority`)
	dev.WaitForLog(t, `bad certificate`)
	assert.Regexp(t, ` connecting +out .*unknown authority`, runCommand(t, 0, "peers", "--admin", foreign.adminAddress))
	assert.NotContains(t, relay.GetLog(), "peer linked")

	formatArguments := func(certificatePrefix string, arguments ...string) []string {
		arguments = append(arguments, "--relay", relay.clientAddress, "--ca", "mesh/ca.crt")
		if certificatePrefix != "" {
			arguments = append(arguments, "--cert", certificatePrefix+".crt", "--key", certificatePrefix+".key")
		}
		return arguments
	}
	for _, certificatePrefix := range []string{"", "foreign/camera", "mesh/mesh"} {
		assert.Contains(t, runCommand(t, 1, formatArguments(certificatePrefix, "watch", "--count", "1")...), "unauthorized", certificatePrefix)
	}
	for _, certificatePrefix := range []string{"", "mesh/camera"} {
		arguments := formatArguments(certificatePrefix, "watch")
		arguments[slices.Index(arguments, relay.clientAddress)] = relay.peerAddress
		assert.Contains(t, runCommand(t, 1, arguments...), "peer port", certificatePrefix)
	}
	assert.Contains(t, runCommand(t, 1, formatArguments("mesh/camera", "publish", "window", "--synthetic")...),
		`unauthorized: the relay refused to publish "window": the name is outside the put prefixes of the credentials, ["door"]`)
	relay.WaitForLog(t, `refused an announcement.*client_outside_grant.*site/window`)
	startProcess(t, formatArguments("mesh/camera", "publish", "door", "--synthetic")...)
	assert.Regexp(t, `^\d+ \S+Z \.+$`, runCommand(t, 0, formatArguments("mesh/camera", "subscribe", "door", "--count", "1")...))
	routes := runCommand(t, 0, "routes", "--admin", relay.adminAddress)
	assert.Contains(t, routes, "site/door")
	assert.NotContains(t, routes, "window")
}

func TestErrorsNameTheCorrection(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, 0, "cert", "ca", "--out", "mesh")
	expiryDate := strings.Fields(runCommand(t, 0, "cert", "relay", "mesh", "--out", "mesh"))[6]
	runCommand(t, 0, "cert", "relay", "public", "--host", "127.0.0.1", "--out", "mesh")
	runCommand(t, 0, "cert", "client", "camera", "--get", "", "--out", "mesh")
	runCommand(t, 0, "token", "key")
	assert.Contains(t, runCommand(t, 1, "token", "key"), "never overwritten")

	withoutHost := startRelay(t, "mesh", formatCertificateKeys("mesh"))
	assert.Contains(t, runCommand(t, 0, "config", "check", "mesh.toml", "--name", "mesh"), "tls-cert mesh/mesh.crt has the expiry date "+expiryDate)
	assert.Contains(t, runCommand(t, 1, "watch", "--relay", withoutHost.clientAddress), "--host 127.0.0.1")

	withHost := startRelay(t, "public", "tls-ca = 'mesh/ca.crt'\ntls-cert = 'mesh/public.crt'\ntls-key = 'mesh/public.key'")
	assert.Contains(t, runCommand(t, 1, "watch", "--relay", withHost.clientAddress), "pass the mesh's CA with --ca")
	assert.Contains(t, runCommand(t, 1, "watch", "--relay", "https://"+withHost.clientAddress, "--ca", "mesh/ca.crt",
		"--cert", "mesh/camera.crt", "--key", "mesh/camera.key"), "--cert applies only to raw QUIC")
}

func TestConfigCheckNamesEachKeyWithAScope(t *testing.T) {
	t.Chdir(t.TempDir())
	key := `{"kid":"acme","k":"` + strings.Repeat("A", 43) + `","scope":{"root":"acme","put":[""]}}`
	require.NoError(t, os.WriteFile("acme.jwk", []byte(key), 0o600))
	assert.Contains(t, runCommand(t, 0, "config", "check", "--dev", "--name", "a", "--token-key", "acme.jwk"), `token-key "acme" has a scope.`)
}
