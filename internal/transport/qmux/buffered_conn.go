package qmux

import (
	"bufio"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/coder/websocket"
)

const (
	// maxBufferedBytes holds one message, and the pings and pongs of an idle timeout.
	maxBufferedBytes = 2 * maxSentMessageBytes
	// closeFlushTimeout is the time that a last close frame gets to reach the kernel.
	closeFlushTimeout = 100 * time.Millisecond
)

// Accept answers a WebSocket request of any origin, and starts its session. After an error it has sent the response.
func Accept(writer http.ResponseWriter, request *http.Request, config Config) (*Session, error) {
	output := &bufferedConn{}
	output.condition.L = &output.mutex
	conn, err := websocket.Accept(bufferingHijacker{writer, output}, request, &websocket.AcceptOptions{Subprotocols: AcceptedSubprotocols, InsecureSkipVerify: true})
	if err != nil {
		return nil, err
	}
	config.output = output
	return NewSession(conn, config), nil
}

type bufferingHijacker struct {
	http.ResponseWriter
	output *bufferedConn
}

func (h bufferingHijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(h.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	h.output.Conn = conn
	buffers.Writer.Reset(h.output)
	return h.output, buffers, nil
}

// bufferedConn writes in the background, because the WebSocket library closes a connection on which a ping or a pong blocks for 5 s.
type bufferedConn struct {
	net.Conn

	mutex      sync.Mutex // Guards the fields below.
	condition  sync.Cond
	unsent     []byte
	isFlushing bool
	err        error
}

func (c *bufferedConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.err == nil && len(c.unsent) >= maxBufferedBytes {
		c.condition.Wait()
	}
	if c.err != nil {
		return 0, c.err
	}
	if c.unsent = append(c.unsent, data...); !c.isFlushing {
		c.isFlushing = true
		go c.flushOutput()
	}
	return len(data), nil
}

func (c *bufferedConn) flushOutput() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.err == nil && len(c.unsent) > 0 {
		data := c.unsent
		c.unsent = nil
		c.condition.Broadcast()
		c.mutex.Unlock()
		_, err := c.Conn.Write(data)
		c.mutex.Lock()
		c.err = err
	}
	c.isFlushing = false
	c.condition.Broadcast()
}

// waitForFlush returns once the kernel has taken all output, or the connection has failed.
func (c *bufferedConn) waitForFlush() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.isFlushing {
		c.condition.Wait()
	}
	return c.err
}

func (c *bufferedConn) Close() error {
	if c.SetWriteDeadline(time.Now().Add(closeFlushTimeout)) == nil {
		_ = c.waitForFlush() // The connection closes in any case.
	}
	return c.Conn.Close()
}
