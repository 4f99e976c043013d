// Command forwarder is the process that bound measures. It does the least that a relay must
// do: it sends heartbeats, and passes each event to its other tree links and to its observer.
package main

import (
	"context"
	"crypto/rand"
	"log"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/alecthomas/kong"

	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientlisten"
	"github.com/relaymesh/relaymesh/internal/transport/peerquic"
	"github.com/relaymesh/relaymesh/internal/transport/udploop"
)

const (
	messageBytes = 64
	// The first byte of a message is its type.
	typeHeartbeat, typeEvent = 0, 1
)

var heartbeat, event = [messageBytes]byte{typeHeartbeat}, [messageBytes]byte{typeEvent}

type forwarder struct {
	QUIC              bool `name:"quic"`
	Listen            netip.AddrPort
	Dial              []netip.AddrPort
	Heartbeat         []netip.AddrPort // Destinations of heartbeats.
	Forward           []netip.AddrPort // Destinations of events.
	HeartbeatInterval time.Duration
	EventsPerSecond   float64
	TableBytes        int

	nextHeartbeat, nextEvent time.Time

	mutex   sync.Mutex
	writers map[netip.AddrPort]func(message []byte) // Guarded by mutex. A link is missing until it is connected.
}

func requireSuccess[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	f := &forwarder{writers: map[netip.AddrPort]func(message []byte){}}
	kong.Parse(f)
	table := make([]byte, f.TableBytes)
	defer runtime.KeepAlive(table)
	rand.Read(table)
	socket := requireSuccess(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(f.Listen)))
	f.nextHeartbeat = time.Now().Add(mathrand.N(f.HeartbeatInterval))
	f.scheduleEvent(time.Now())
	if f.QUIC {
		f.serveQUIC(socket)
	} else {
		f.serveUDP(requireSuccess(udploop.NewSocket(socket)))
	}
}

func (f *forwarder) scheduleEvent(now time.Time) {
	const maxSeconds = 3600
	f.nextEvent = now.Add(time.Duration(min(mathrand.ExpFloat64()/f.EventsPerSecond, maxSeconds) * float64(time.Second)))
}

// sendDueMessages returns when it must be called again.
func (f *forwarder) sendDueMessages() time.Time {
	now := time.Now()
	if !now.Before(f.nextEvent) {
		f.handleMessage(event[:], f.Listen)
		f.scheduleEvent(now)
	}
	if !now.Before(f.nextHeartbeat) {
		f.sendMessage(heartbeat[:], f.Heartbeat, f.Listen)
		f.nextHeartbeat = now.Add(f.HeartbeatInterval)
	}
	return slices.MinFunc([]time.Time{f.nextEvent, f.nextHeartbeat}, time.Time.Compare)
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
			writer(message)
		}
	}
}

func (f *forwarder) addWriter(address netip.AddrPort, writer func(message []byte)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.writers[address] = writer
}

func (f *forwarder) serveUDP(socket udploop.Socket) {
	var batch udploop.Batch
	for _, address := range append(f.Heartbeat, f.Forward...) {
		f.addWriter(address, func(message []byte) {
			if batch.GetBuffer(messageBytes) == nil {
				batch.SendTo(socket)
			}
			batch.AddDatagram(len(append(batch.GetBuffer(messageBytes), message...)), udploop.Path{Remote: address})
		})
	}
	socket.Run(func() (time.Time, bool) {
		for hasMore := true; hasMore; {
			var batches []udploop.Message
			batches, hasMore = socket.Receive()
			for _, received := range batches {
				for message := range slices.Chunk(received.Data, messageBytes) {
					f.handleMessage(message, received.Remote)
				}
			}
		}
		defer batch.SendTo(socket)
		return f.sendDueMessages(), false
	})
}

func (f *forwarder) serveQUIC(socket *net.UDPConn) {
	credentials := identity.NewStore(requireSuccess(identity.GenerateDevCredentials("node-" + f.Listen.Addr().String())))
	endpoint := requireSuccess(peerquic.Listen(peerquic.Options{Socket: socket, Credentials: credentials, Protocol: transport.ProtocolV2}))
	// An idle client listener, which adds the code and memory of the client libraries.
	requireSuccess(clientlisten.Listen(clientlisten.Options{Address: netip.AddrPortFrom(f.Listen.Addr(), 0).String()}))
	go endpoint.RunLoop(f.sendDueMessages)
	for _, address := range f.Dial {
		go func() {
			for {
				if session, err := endpoint.Dial(context.Background(), address.String()); err == nil {
					f.attachSession(session)
					return
				}
			}
		}()
	}
	for {
		go f.attachSession(requireSuccess(endpoint.Accept(context.Background())))
	}
}

// attachSession uses one stream in each direction.
func (f *forwarder) attachSession(session transport.PeerSession) {
	address := netip.MustParseAddrPort(session.GetRemoteAddress().String())
	sendStream := requireSuccess(session.OpenSendStream(context.Background()))
	sendStream.SetPriority(transport.PriorityControl)
	output := session.QueueStream(sendStream, 0, nil)
	f.addWriter(address, func(message []byte) {
		if err := output.Queue(message); err != nil {
			log.Fatal(err)
		}
	})
	receiveStream := requireSuccess(session.AcceptReceiveStream(context.Background()))
	var getInput func() transport.PolledStream
	getInput = sync.OnceValue(func() transport.PolledStream {
		return session.PollStream(receiveStream, func() {
			data := requireSuccess(getInput().Peek())
			data = data[:len(data)-len(data)%messageBytes]
			for message := range slices.Chunk(data, messageBytes) {
				f.handleMessage(message, address)
			}
			getInput().Discard(len(data))
		})
	})
	getInput()
}
