package config

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPublicAddressMustBeDialable(t *testing.T) {
	for _, address := range []string{"", "fra-1.example.net:443", "192.0.2.1:4443", "[2001:db8::1]:4443"} {
		require.NoError(t, validatePublicAddress(address))
	}
	for _, address := range []string{"fra-1", ":4443", "0.0.0.0:4443", "a:0", "a:70000", "https://a:443", "a:443/live", "user@a:443", strings.Repeat("a", 300) + ":1"} {
		require.ErrorContains(t, validatePublicAddress(address), "expected the HOST:PORT that clients dial", address)
	}
}
