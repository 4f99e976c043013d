// Command forwarder is the process that bound measures. It does the least that a relay must
// do: it sends heartbeats, and passes each event to its other tree links and to its observer.
package main

import (
	"context"
	"crypto/rand"
	"io"
	"log"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/net/ipv4"

	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientlisten"
	"github.com/relaymesh/relaymesh/internal/transport/peerquic"
	"github.com/relaymesh/relaymesh/internal/transport/udpsocket"
)

const (
	messageBytes = 64
	// The first byte of a message is its type.
	typeHeartbeat, typeEvent = 0, 1
)

type forwarder struct {
	QUIC              bool `name:"quic"`
	Listen            netip.AddrPort
	Dial              []netip.AddrPort
	Heartbeat         []netip.AddrPort // Destinations of heartbeats.
	Forward           []netip.AddrPort // Destinations of events.
	HeartbeatInterval time.Duration
	EventsPerSecond   float64
	TableBytes        int

	mutex   sync.Mutex
	writers map[netip.AddrPort]io.Writer // Guarded by mutex. A link is missing until it is connected.
}

func requireSuccess[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	f := &forwarder{writers: map[netip.AddrPort]io.Writer{}}
	kong.Parse(f)
	table := make([]byte, f.TableBytes)
	defer runtime.KeepAlive(table)
	rand.Read(table)
	socket := requireSuccess(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(f.Listen)))
	if f.QUIC {
		go f.serveQUIC(socket)
	} else {
		go f.serveUDP(udpsocket.Wrap(socket))
	}
	go func() {
		for f.EventsPerSecond > 0 {
			time.Sleep(time.Duration(mathrand.ExpFloat64() / f.EventsPerSecond * float64(time.Second)))
			f.handleMessage((&[messageBytes]byte{typeEvent})[:], f.Listen)
		}
	}()
	heartbeat := [messageBytes]byte{typeHeartbeat}
	time.Sleep(mathrand.N(f.HeartbeatInterval))
	for range time.Tick(f.HeartbeatInterval) {
		f.sendMessage(heartbeat[:], f.Heartbeat, f.Listen)
	}
}

func (f *forwarder) handleMessage(message []byte, source netip.AddrPort) {
	if message[0] == typeEvent {
		f.sendMessage(message, f.Forward, source)
	}
}

func (f *forwarder) sendMessage(message []byte, destinations []netip.AddrPort, excluded netip.AddrPort) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, destination := range destinations {
		if writer := f.writers[destination]; writer != nil && destination != excluded {
			requireSuccess(writer.Write(message))
		}
	}
}

func (f *forwarder) addWriter(address netip.AddrPort, writer io.Writer) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.writers[address] = writer
}

type udpWriter struct {
	socket  *udpsocket.Socket
	address *net.UDPAddr
}

func (w udpWriter) Write(message []byte) (int, error) {
	byteCount, _, err := w.socket.WriteMsgUDP(message, nil, w.address)
	return byteCount, err
}

func (f *forwarder) serveUDP(socket *udpsocket.Socket) {
	for _, address := range append(f.Heartbeat, f.Forward...) {
		f.addWriter(address, udpWriter{socket, net.UDPAddrFromAddrPort(address)})
	}
	for packets := []ipv4.Message{{Buffers: [][]byte{make([]byte, messageBytes)}}}; ; {
		requireSuccess(socket.ReadBatch(packets, 0))
		f.handleMessage(packets[0].Buffers[0], packets[0].Addr.(*net.UDPAddr).AddrPort())
	}
}

func (f *forwarder) serveQUIC(socket *net.UDPConn) {
	credentials := identity.NewStore(requireSuccess(identity.GenerateDevCredentials("node-" + f.Listen.Addr().String())))
	endpoint := requireSuccess(peerquic.Listen(peerquic.Options{Socket: socket, Credentials: credentials, Protocol: transport.ProtocolV2}))
	// An idle client listener, which adds the code and memory of the client libraries.
	requireSuccess(clientlisten.Listen(clientlisten.Options{Address: netip.AddrPortFrom(f.Listen.Addr(), 0).String()}))
	for _, address := range f.Dial {
		go func() {
			for {
				if session, err := endpoint.Dial(context.Background(), address.String()); err == nil {
					f.serveSession(session)
				}
			}
		}()
	}
	for {
		go f.serveSession(requireSuccess(endpoint.Accept(context.Background())))
	}
}

// serveSession uses one stream in each direction, and does not return.
func (f *forwarder) serveSession(session transport.PeerSession) {
	address := netip.MustParseAddrPort(session.GetRemoteAddress().String())
	f.addWriter(address, requireSuccess(session.OpenSendStream(context.Background())))
	stream := requireSuccess(session.AcceptReceiveStream(context.Background()))
	for message := make([]byte, messageBytes); ; {
		requireSuccess(io.ReadFull(stream, message))
		f.handleMessage(message, address)
	}
}
