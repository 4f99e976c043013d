package identity

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCAFileLosesNoCertificateSilently(t *testing.T) {
	own, other := createTestAuthority(t), createTestAuthority(t)
	keyPair, err := own.IssueRelay("a", nil, time.Hour)
	require.NoError(t, err)
	first, second := string(own.KeyPair.CertificatePEM), string(other.KeyPair.CertificatePEM)
	for name, content := range map[string]string{
		"no final newline":    first + strings.TrimSpace(first) + second,
		"byte order mark":     first + "\ufeff" + second,
		"CRLF":                strings.ReplaceAll(strings.TrimSpace(first)+second, "\n", "\r\n"),
		"commented-out entry": "#" + strings.ReplaceAll(first, "\n", "\n#") + "\n" + first + second,
	} {
		credentials, err := ParseCredentials([]byte(content), keyPair)
		require.NoError(t, err, name)
		_, err = credentials.VerifyPeer(getChain(issueCredentials(t, other, "b")))
		assert.NoError(t, err, name)
	}
	lines := strings.SplitAfter(second, "\n")
	for name, damaged := range map[string]string{
		"truncated": second[:200], "no first line": strings.Join(lines[1:], ""), "missing line": strings.Replace(second, lines[2], "", 1), "indented": " " + second,
	} {
		_, err := ParseCredentials([]byte(first+damaged), keyPair)
		assert.ErrorContains(t, err, "in the CA file", name)
	}
}
