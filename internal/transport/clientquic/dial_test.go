package clientquic

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The tests of package clientlisten exercise sessions against a real listener.

func TestParseAddressAddsSchemeAndPort(t *testing.T) {
	for address, expected := range map[string]string{
		"relay.example:4443":                "moql://relay.example:4443",
		"[::1]:4443":                        "moql://[::1]:4443",
		"[fe80::1%eth0]:4443":               "moql://[fe80::1%25eth0]:4443",
		"https://[fe80::1%25eth0]/a":        "https://[fe80::1%25eth0]:443/a",
		"[fe80::1%25]":                      "moql://[fe80::1%2525]:443",
		"[::ffff:192.0.2.1]:4443":           "moql://[::ffff:192.0.2.1]:4443",
		"HTTPS://Relay.Example.:04443/":     "https://relay.example.:4443/",
		"mesh_relay_1:4443":                 "moql://mesh_relay_1:4443",
		"münchen.example":                   "moql://xn--mnchen-3ya.example:443",
		"moql://relay.example":              "moql://relay.example:443",
		"https://relay.example/room?jwt=ab": "https://relay.example:443/room?jwt=ab",
	} {
		actual, err := ParseAddress(" " + address + "\n")
		require.NoError(t, err)
		assert.Equal(t, expected, actual.String())
	}
}

func TestParseAddressRefusesWithoutRevealingTheToken(t *testing.T) {
	for _, address := range []string{
		"", ":4443", "::1", "2001:db8::1:4443", "relay.example:0", "relay.example:65536", "relay.example:4443/room", "relay.example:4443?jwt=secret",
		"http://relay.example/?jwt=secret", "https://relay.example:port/?jwt=secret",
	} {
		_, err := ParseAddress(address)
		require.ErrorContains(t, err, "invalid relay address", address)
		assert.NotContains(t, err.Error(), "secret")
	}
}
