package httpclient

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// silentConnection discards its output once isSilent is set.
type silentConnection struct {
	net.Conn
	isSilent atomic.Bool
}

func (c *silentConnection) Write(data []byte) (int, error) {
	if c.isSilent.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// pipeListener accepts the connections of a channel.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, io.EOF
}
func (l pipeListener) Close() error   { close(l); return nil }
func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func TestDeadHTTP2ConnectionIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var protocols http.Protocols
		protocols.SetUnencryptedHTTP2(true)
		listener, server := make(pipeListener), &http.Server{Handler: http.NotFoundHandler(), Protocols: &protocols}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		var latest atomic.Pointer[silentConnection]
		transport := NewTransport()
		transport.Protocols, transport.Proxy = &protocols, nil
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			listener <- serverEnd
			latest.Store(&silentConnection{Conn: clientEnd})
			return latest.Load(), nil
		}
		client := &http.Client{Transport: transport, Timeout: time.Second}
		sendRequest := func() error {
			response, err := client.Get("http://server.test/")
			if err == nil {
				err = response.Body.Close()
			}
			return err
		}
		require.NoError(t, sendRequest())

		latest.Load().isSilent.Store(true)
		require.Error(t, sendRequest())
		time.Sleep(pingDelay + pingTimeout)
		require.NoError(t, sendRequest())
	})
}
