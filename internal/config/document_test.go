package config

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestDocumentExtendsTheListsOfMatchingRelays(t *testing.T) {
	for _, content := range []string{
		"version = 1\r\npeer = ['a:1']\r\nblock = ['/live//x/']\r\ndeny-client = ['m']\r\n[relay.'fra-*']\r\npeer = ['b:1', 'own:1']\r\n[relay.ams-1]\r\npeer = ['c:1']",
		` {"version": 1, "peer": ["a:1"], "block": ["live/x"], "deny-client": ["m"], "relay": {"fra-?": {"peer": ["b:1"]}, "ams-1": {"peer": ["c:1"]}}}`,
	} {
		document, err := ParseDocument([]byte(content), false)
		require.NoError(t, err)
		actual := document.ExtendSettings(Settings{Name: "fra-1", Peers: []string{"own:1"}, DeniedClients: []string{"z"}})
		assert.Equal(t, Settings{Name: "fra-1", Peers: []string{"a:1", "b:1", "own:1"}, DeniedClients: []string{"m", "z"}, BlockedNames: []string{"live/x"}}, actual)
	}
}

func TestDocumentWithAnyErrorIsRefused(t *testing.T) {
	for content, expected := range map[string]string{
		"":                                      "expected version = 1",
		"{}":                                    "expected version = 1",
		"version = 2":                           "version is 2",
		"<html>":                                "line 1",
		"version = 1\nblocks = ['a']":           `line 2: unknown key "blocks"`,
		"version = 1\n[relay.a]\nblock = ['x']": `line 3: unknown key "relay.a.block"`,
		"version = 1\nblock = ['a'":             "line 2",
		"version = 1\nblock = ['/']":            "would block every name",
		"version = 1\n[relay.a]\npeer = ['a']":  `relay."a".peer: expected HOST:PORT`,
		"version = 1\n[relay.'[']\npeer = []":   "syntax error in pattern",
		`{"version": 1, "blocks": []}`:          `unknown object member name "blocks"`,
		`{"version": 1, "Block": []}`:           `unknown object member name "Block"`,
		`{"block": ["a"], "block": []}`:         `duplicate object member name "block"`,
		`{"version": 1} {"block": ["a"]}`:       "after top-level value",
	} {
		_, err := ParseDocument([]byte(content), false)
		assert.ErrorContains(t, err, expected, content)
	}
}

func TestKeysThatDifferOnlyInCaseAreRefused(t *testing.T) {
	for content, expected := range map[string]string{
		"block = ['a']\nBlock = ['b']":                   `"Block" and "block"`,
		"DENY-CLIENT = ['a']\ndeny-client = []":          `"DENY-CLIENT" and "deny-client"`,
		"[relay.a]\npeer = ['a:1']\nPeer = ['b:1']":      `relay."a": the keys "Peer" and "peer"`,
		"relay = {a = {peer = ['a:1'], PEER = ['b:1']}}": `relay."a": the keys "PEER" and "peer"`,
	} {
		_, err := ParseDocument([]byte("version = 1\n"+content), false)
		assert.ErrorContains(t, err, expected, content)
	}
	document, err := ParseDocument([]byte("Version = 1\nBlock = ['a']\n[relay.a]\n[relay.A]"), false)
	require.NoError(t, err)
	assert.Equal(t, []string{"a"}, document.BlockedNames)
}

func TestWrittenDocumentThatIsCutLiftsNoBlock(t *testing.T) {
	document := Document{Version: DocumentVersion, DeniedClients: []string{"m"}, BlockedNames: []string{"a"}, Relays: map[string]RelaySection{"r": {}}}
	content, err := toml.Marshal(document)
	require.NoError(t, err)
	for length := range len(content) + 1 {
		if parsed, err := ParseDocument(content[:length], false); err == nil || length == len(content) {
			require.Equal(t, []string{"m", "a"}, append(parsed.DeniedClients, parsed.BlockedNames...), length)
		}
	}
}

func TestDocumentWithTooManyPeersIsRefused(t *testing.T) {
	_, err := ParseDocument([]byte("version = 1\npeer = ["+strings.Repeat("'a:1',", maxDocumentPeers+1)+"]"), false)
	assert.EqualError(t, err, "peer: expected at most 1000 entries, got 1001")
}

func TestSourceURLNeedsTLSExceptOnLoopback(t *testing.T) {
	for location, isValid := range map[string]bool{
		"https://a.example/x": true, "http://127.0.0.1:8/x": true, "http://a.example/x": false, "ftp://a.example": false, "https://": false,
	} {
		assert.Equal(t, isValid, CheckSourceURL(location) == nil, location)
	}
}

func TestDocumentThatIsCutAfterALeadingVersionLiftsNoBlock(t *testing.T) {
	const content = "version = 1\nblock = ['a']\n"
	var violation error
	for length := range len(content) {
		if parsed, err := ParseDocument([]byte(content[:length]), false); err == nil && len(parsed.BlockedNames) == 0 {
			violation = fmt.Errorf("the prefix %q of a document is valid, and lacks its block", content[:length])
		}
	}
	testsupport.ExpectFailure(t, violation)
}
