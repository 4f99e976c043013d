package qmux

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
)

var testConfig = Config{IsServer: true, StreamWindowBytes: 1000, ConnectionWindowBytes: 1500, MaxIncomingStreams: 4, IdleTimeout: 30 * time.Second}

var unlimitedParameters = parameters{1 << 30, 1 << 30, 1 << 30, 1 << 30, 1 << 30, 1 << 30, 0}

// pipeUpgrader is both ends of a WebSocket handshake whose connection is a net.Pipe.
type pipeUpgrader struct {
	*httptest.ResponseRecorder
	serverPipe, clientPipe net.Conn
	serverConn             *websocket.Conn
}

func (u *pipeUpgrader) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return u.serverPipe, bufio.NewReadWriter(bufio.NewReader(u.serverPipe), bufio.NewWriter(u.serverPipe)), nil
}

func (u *pipeUpgrader) RoundTrip(request *http.Request) (*http.Response, error) {
	var err error
	u.serverConn, err = websocket.Accept(u, request, &websocket.AcceptOptions{Subprotocols: Subprotocols})
	response := u.Result()
	response.Body = u.clientPipe
	return response, err
}

// scriptedClient sends and receives single frames. It reads only when told to.
type scriptedClient struct {
	t      *testing.T
	conn   *websocket.Conn
	pipe   net.Conn
	unread []byte
}

func connectScriptedClient(t *testing.T, subprotocol string) (*Session, *scriptedClient) {
	upgrader := &pipeUpgrader{ResponseRecorder: httptest.NewRecorder()}
	upgrader.serverPipe, upgrader.clientPipe = net.Pipe()
	conn, _, err := websocket.Dial(t.Context(), "ws://pipe", &websocket.DialOptions{ //nolint:bodyclose // The body is the connection.
		HTTPClient: &http.Client{Transport: upgrader}, Subprotocols: []string{subprotocol},
	})
	require.NoError(t, err)
	session := NewSession(upgrader.serverConn, testConfig)
	t.Cleanup(func() {
		_ = conn.CloseNow() // Fails if the session has closed it.
		<-session.Done()
	})
	client := &scriptedClient{t: t, conn: conn, pipe: upgrader.clientPipe}
	require.Equal(t, typeParameters, client.readFrame().frameType)
	return session, client
}

func startSession(t *testing.T, clientParameters parameters) (*Session, *scriptedClient) {
	session, client := connectScriptedClient(t, Subprotocols[0])
	client.sendFrames(frame{frameType: typeParameters, data: encodeParameters(clientParameters)})
	return session, client
}

func (c *scriptedClient) sendFrames(frames ...frame) {
	var message []byte
	for _, outgoing := range frames {
		message = appendFrame(message, outgoing)
	}
	require.NoError(c.t, c.conn.Write(context.Background(), websocket.MessageBinary, message))
}

func (c *scriptedClient) readFrame() frame {
	c.t.Helper()
	var err error
	if len(c.unread) == 0 {
		_, c.unread, err = c.conn.Read(context.Background())
		require.NoError(c.t, err)
		require.LessOrEqual(c.t, len(c.unread), maxSentMessageBytes)
	}
	var incoming frame
	incoming, c.unread, err = parseFrame(c.unread)
	require.NoError(c.t, err)
	return incoming
}

func buildStreamFrame(streamID uint64, byteCount int) frame {
	return frame{frameType: typeStream, streamID: streamID, data: make([]byte, byteCount)}
}
