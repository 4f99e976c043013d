package relay_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func readGoawayURL(t *testing.T, session transport.Session) string {
	for {
		stream, err := session.AcceptStream(t.Context())
		require.NoError(t, err)
		streamType := make([]byte, 1)
		if _, err = io.ReadFull(stream, streamType); err == nil && streamType[0] == v1.StreamGoaway {
			message, err := v1.ReadMessage(stream, v1.ParseGoaway)
			require.NoError(t, err)
			session.Close(transport.CodeClosed, "")
			return message.URL
		}
	}
}

func TestDrainSendsGoClientsToTheReadyEdgesOfItsGatewayInTurn(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		gateway, edges := startRelay(t, "gateway"), map[string]*testRelay{}
		for _, name := range []string{"draining", "first", "second", "cordoned"} {
			edges[name] = startRelay(t, name, func(options *relay.Options) {
				options.Settings.PublicAddress, options.Settings.DrainTimeout = name+".test:4443", config.Duration(time.Minute)
			})
			linkPath(t, edges[name], gateway)
		}
		draining := edges["draining"]
		waitUntilEqual(t, []string{"cordoned.test:4443", "first.test:4443", "second.test:4443"}, func() []string { return draining.getStatus().DrainDestinations })
		require.NoError(t, edges["cordoned"].SetCordoned(true))
		waitUntilEqual(t, []string{"first.test:4443", "second.test:4443"}, func() []string { return draining.getStatus().DrainDestinations })

		thirdParty, _ := dialSession(t, draining.GetClientAddress())
		sessions := []transport.Session{thirdParty}
		for range 4 {
			sessions = append(sessions, connectRecordClient(t, draining.GetClientAddress()))
		}
		waitUntilEqual(t, len(sessions), func() int { return draining.getStatus().Counts.ClientSessions })
		drainResult := make(chan error, 1)
		go func() { drainResult <- draining.Drain() }()
		var urls []string
		for _, session := range sessions {
			urls = append(urls, readGoawayURL(t, session))
		}
		require.Empty(t, urls[0])
		first, second := "//first.test:4443?or=second.test%3A4443", "//second.test:4443?or=first.test%3A4443"
		require.ElementsMatch(t, []string{first, first, second, second}, urls[1:])
		require.NoError(t, <-drainResult)
	})
}
