package webtransport

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quic-go/qpack"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
)

const testHeaderBytes = 2048

var (
	testAddress    = netip.MustParseAddrPort("192.0.2.1:1")
	clientSettings = []byte{streamControl, frameSettings, 2, settingDatagrams, 1}
	connectFields  = []string{":method", "CONNECT", ":protocol", "webtransport", ":scheme", "https", ":authority", "relay", ":path", "/live?jwt=a"}

	getTLSConfig = sync.OnceValues(func() (*tls.Config, error) {
		credentials, err := identity.GenerateDevCredentials("relay")
		if err != nil {
			return nil, err
		}
		return &tls.Config{
			MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{credentials.Certificate}, InsecureSkipVerify: true,
			NextProtos: []string{ALPN}, CurvePreferences: []tls.CurveID{tls.CurveP256},
		}, nil
	})
)

// fixture is a session and its client, joined by a path without delay on a virtual clock.
type fixture struct {
	t              testing.TB
	client, server *quic.Connection
	session        *Session
	now            time.Duration
}

func newFixture(t testing.TB) *fixture {
	tlsConfig, err := getTLSConfig()
	require.NoError(t, err)
	f := &fixture{t: t, client: quic.Dial(0, &quic.Config{TLS: tlsConfig}, testAddress)}
	hello, _ := f.client.WriteDatagram(0, make([]byte, 0, quic.MaxDatagramBytes))
	f.server = quic.Accept(0, &quic.Config{TLS: tlsConfig, Clients: quic.NewClientProfile(0, 1)}, hello, testAddress)
	t.Cleanup(func() {
		f.client.Abort(net.ErrClosed)
		f.server.Abort(net.ErrClosed)
	})
	f.advanceTime(0)
	require.True(t, f.server.IsEstablished())
	f.session = NewSession(f.server, testHeaderBytes)
	return f
}

// startSession returns the client's CONNECT stream.
func (f *fixture) startSession(extraFields ...string) *quic.Stream {
	f.sendOnNewStream(quic.Unidirectional, clientSettings)
	stream := f.sendOnNewStream(quic.Bidirectional, encodeRequest(slices.Concat(connectFields, extraFields)...))
	require.NotNil(f.t, f.session.TakeRequest())
	require.NoError(f.t, f.session.Accept("moq"))
	f.advanceTime(0)
	return stream
}

func (f *fixture) sendOnNewStream(direction quic.Direction, data []byte) *quic.Stream {
	stream, err := f.client.OpenStream(direction)
	require.NoError(f.t, err)
	require.NoError(f.t, stream.Queue(data))
	f.advanceTime(time.Millisecond)
	return stream
}

// transferDatagrams drops them if receiver is nil.
func (f *fixture) transferDatagrams(sender, receiver *quic.Connection) (datagramCount int) {
	var buffer [quic.MaxDatagramBytes]byte
	for sender.HandleTimeout(f.now); ; datagramCount++ {
		datagram, _ := sender.WriteDatagram(f.now, buffer[:0])
		if len(datagram) == 0 {
			return datagramCount
		}
		if receiver != nil {
			receiver.HandleDatagram(f.now, datagram, testAddress)
		}
	}
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.now += duration
	for hasProgress := true; hasProgress; {
		inputCount := f.transferDatagrams(f.client, f.server)
		if job := f.server.TakeTLSJob(); job != nil {
			job.Run(context.Background())
			f.server.FinishTLSJob(f.now, job)
		}
		if f.session != nil {
			if f.session.Advance(f.now); f.session.GetDeadline() <= f.now {
				f.t.Fatalf("the deadline is %v after Advance(%v)", f.session.GetDeadline(), f.now)
			}
		}
		hasProgress = inputCount+f.transferDatagrams(f.server, f.client) > 0
	}
}

// encodeFields takes names and values in turn.
func encodeFields(fields ...string) []byte {
	var block bytes.Buffer
	encoder := qpack.NewEncoder(&block)
	for field := range slices.Chunk(fields, 2) {
		_ = encoder.WriteField(qpack.HeaderField{Name: field[0], Value: field[1]})
	}
	return block.Bytes()
}

func encodeRequest(fields ...string) []byte {
	return appendFrame(nil, frameHeaders, encodeFields(fields...))
}

// readResponse consumes a HEADERS frame, and returns its fields and the bytes that follow it.
func readResponse(t *testing.T, stream *quic.Stream) (fields map[string]string, rest string) {
	data, _ := stream.Peek()
	frameType, length, headerBytes := parseVarintPair(data)
	require.EqualValues(t, frameHeaders, frameType)
	fields, rest = map[string]string{}, string(data[headerBytes+int(length):])
	decodeField := qpack.NewDecoder().Decode(data[headerBytes:][:length])
	for field, err := decodeField(); err == nil; field, err = decodeField() {
		fields[field.Name] = field.Value
	}
	stream.Discard(len(data))
	return fields, rest
}

func getReadError(stream *quic.Stream) error {
	_, err := stream.Peek()
	return err
}
