package relay_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/records"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/wire/mediawire"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// recordClient is a session on which a test writes media messages.
type recordClient struct {
	transport.Session
	t      *testing.T
	output transport.SendStream
	input  transport.ReceiveStream
}

func connectRecordClient(t *testing.T, address string, certificates ...tls.Certificate) *recordClient {
	t.Helper()
	tlsConfig := unverifiedTLS.Clone()
	tlsConfig.Certificates = certificates
	session, err := clientquic.Dial(t.Context(), address, clientquic.DialOptions{TLS: tlsConfig, OffersExtensions: true})
	require.NoError(t, err)
	t.Cleanup(func() { session.Close(transport.CodeCancelled, "") })
	c := &recordClient{Session: session, t: t}
	c.output = c.openGroup(0)
	return c
}

func (c *recordClient) openGroup(sequence uint64) transport.SendStream {
	c.t.Helper()
	stream, err := c.OpenSendStream(c.t.Context())
	require.NoError(c.t, err)
	c.writeBytes(stream, v1.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: records.SubscribeID, Sequence: sequence}))
	return stream
}

func (c *recordClient) writeBytes(stream io.Writer, data []byte) {
	c.t.Helper()
	_, err := stream.Write(data)
	require.NoError(c.t, err)
}

func (c *recordClient) sendMessage(message mediawire.Message) {
	c.t.Helper()
	c.writeBytes(c.output, mediawire.AppendMessage(nil, message))
}

// exchangeMessage sends message and returns the relay's next one.
func (c *recordClient) exchangeMessage(message mediawire.Message) mediawire.Message {
	c.t.Helper()
	if c.sendMessage(message); c.input == nil {
		ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
		defer cancel()
		var err error
		c.input, err = c.AcceptReceiveStream(ctx)
		require.NoError(c.t, err)
		require.NoError(c.t, c.input.SetReadDeadline(time.Now().Add(waitTimeout)))
		_, err = v1.ReadVarint(c.input)
		require.NoError(c.t, err)
		header, err := v1.ReadMessage(c.input, v1.ParseGroup)
		require.NoError(c.t, err)
		require.Equal(c.t, v1.Group{SubscribeID: records.SubscribeID}, header)
	}
	payload, err := v1.ReadFrame(c.input, mediawire.MaxMessageBytes)
	require.NoError(c.t, err)
	reply, _, err := mediawire.ParseMessage(v1.AppendFrame(nil, payload))
	require.NoError(c.t, err)
	return reply
}

// requestFirstRecord returns the first record that the relay sends of a log.
func (c *recordClient) requestFirstRecord(track media.Track, log media.LogInfo) media.Record {
	c.t.Helper()
	c.sendMessage(media.Request{Subscription: 1, Track: track, Log: log.ID, Publication: log.Publications[0], Ranges: media.RangeSet{{End: media.Infinity}}})
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	stream, err := c.AcceptReceiveStream(ctx)
	require.NoError(c.t, err)
	_, typeErr := v1.ReadVarint(stream)
	_, headerErr := v1.ReadMessage(stream, v1.ParseGroup)
	_, subscriptionErr := v1.ReadFrame(stream, mediawire.MaxMessageBytes)
	payload, frameErr := v1.ReadFrame(stream, mediawire.MaxMessageBytes)
	record, _, err := mediawire.ParseRecord(v1.AppendFrame(nil, payload))
	require.NoError(c.t, errors.Join(typeErr, headerErr, subscriptionErr, frameErr, err))
	return record
}

func makeQuery(id int, name, trackName string) media.Query {
	return media.Query{
		ID: media.QueryID(id), Kind: media.QueryCurrent, Track: media.Track{Broadcast: name, Name: trackName}, Publication: media.AnyPublication,
	}
}

// makeRequest asks for all of a log that no publisher has.
func makeRequest(id int, name, trackName string) media.Request {
	return media.Request{
		Subscription: media.SubscriptionID(id), Track: media.Track{Broadcast: name, Name: trackName}, Log: media.LogID(id),
		Publication: media.Publication{ID: 1, Origin: 1}, Ranges: media.RangeSet{{End: media.Infinity}},
	}
}
