package peerquic

import (
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go/testutils/simnet"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	stormBytes  = 350_000
	tableBytes  = 4_000_000
	headerBytes = 28 // IPv4 and UDP.
)

// pathProperties apply to both directions of a simulated path.
type pathProperties struct {
	roundTrip     time.Duration
	loss          float64
	mbitPerSecond float64       // 0 means 1,000.
	queueDelay    time.Duration // Length of the drop-tail queue; 0 means 100 ms.
	// The receiver of each direction runs only at random times, at most maxPause apart.
	maxPause time.Duration
	// Each packet is delayed by up to maxReordering more, independently of the others.
	maxReordering time.Duration
	mtu           int // Larger IP packets are dropped silently; 0 means no limit.
}

type delayedPacket struct {
	simnet.Packet
	dueTime time.Time
}

type direction struct {
	packets            chan delayedPacket
	idleTime, wakeTime time.Time
	sentBytes          int
}

// simulatedPath is a simnet router. Direction 0 carries the packets of hosts in
// 192.0.2.0/24, and direction 1 those of all others.
type simulatedPath struct {
	simnet.PerfectRouter
	mutex      sync.Mutex
	properties pathProperties
	random     *rand.Rand
	directions [2]direction
	authority  *identity.Authority
}

func startPath(t *testing.T, seed int, properties pathProperties) *simulatedPath {
	path := &simulatedPath{properties: properties, random: rand.New(rand.NewPCG(uint64(seed), 1)), authority: createAuthority(t)}
	for index := range path.directions {
		packets := make(chan delayedPacket, 1<<16)
		path.directions[index].packets = packets
		go func() {
			for packet := range packets {
				time.Sleep(time.Until(packet.dueTime))
				_ = path.PerfectRouter.SendPacket(packet.Packet)
				if len(packets)%32 == 0 {
					time.Sleep(time.Nanosecond) // The receiver drains its queue.
				}
			}
		}()
	}
	t.Cleanup(func() {
		close(path.directions[0].packets)
		close(path.directions[1].packets)
		time.Sleep(time.Minute)
	})
	return path
}

func (p *simulatedPath) SendPacket(packet simnet.Packet) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	properties, now, link := p.properties, time.Now(), &p.directions[1]
	if packet.From.(*net.UDPAddr).IP.To4()[0] == 192 {
		link = &p.directions[0]
	}
	link.sentBytes += len(packet.Data) + headerBytes
	if properties.mbitPerSecond == 0 {
		properties.mbitPerSecond = 1000
	}
	if properties.queueDelay == 0 {
		properties.queueDelay = 100 * time.Millisecond
	}
	if link.idleTime.Before(now) {
		link.idleTime = now
	}
	if p.random.Float64() < properties.loss || link.idleTime.Sub(now) > properties.queueDelay ||
		properties.mtu > 0 && len(packet.Data)+headerBytes > properties.mtu {
		return nil
	}
	link.idleTime = link.idleTime.Add(time.Duration(float64(len(packet.Data)+headerBytes) * 8000 / properties.mbitPerSecond))
	dueTime := link.idleTime.Add(properties.roundTrip / 2)
	if dueTime.After(link.wakeTime) {
		link.wakeTime = dueTime.Add(time.Duration(p.random.Int64N(int64(properties.maxPause) + 1)))
	}
	if properties.maxReordering > 0 {
		delay := link.wakeTime.Sub(now) + time.Duration(p.random.Int64N(int64(properties.maxReordering)))
		time.AfterFunc(delay, func() { _ = p.PerfectRouter.SendPacket(packet) })
		return nil
	}
	link.packets <- delayedPacket{packet, link.wakeTime}
	return nil
}

func (p *simulatedPath) setProperties(properties pathProperties) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.properties = properties
}

// getForwardBytes returns what was sent in direction 0, dropped packets included.
func (p *simulatedPath) getForwardBytes() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.directions[0].sentBytes
}

func (p *simulatedPath) openSocket(host string) *simnet.SimConn {
	return simnet.NewBlockingSimConn(&net.UDPAddr{IP: net.ParseIP(host).To4(), Port: 4443}, p)
}

func (p *simulatedPath) startEndpoint(t *testing.T, host string) *Endpoint {
	options := createOptions(t, p.authority, host)
	options.Socket = p.openSocket(host)
	return startEndpoint(t, options)
}

// simulatedLink is a session over a simulated path, with heartbeats and one data stream.
type simulatedLink struct {
	*simulatedPath
	sender, receiver transport.PeerSession
	stream           transport.SendStream
	receivedBytes    atomic.Int64
	progress         chan struct{}
}

func (l *simulatedLink) Write(data []byte) (int, error) {
	l.receivedBytes.Add(int64(len(data)))
	select {
	case l.progress <- struct{}{}:
	default:
	}
	return len(data), nil
}

// runLink calls test in virtual time, on a link whose data stream has priority.
func runLink(t *testing.T, seed int, properties pathProperties, priority transport.Priority, test func(*testing.T, *simulatedLink)) {
	// On several processors, packets of one instant draw their losses in any order, and the results of one seed vary widely.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	bubble.RunTest(t, func(t *testing.T) {
		link := &simulatedLink{simulatedPath: startPath(t, seed, properties), progress: make(chan struct{}, 1)}
		link.sender, link.receiver = connectEndpoints(t, link.startEndpoint(t, "192.0.2.1"), link.startEndpoint(t, "198.51.100.1"))
		heartbeats, err := link.sender.OpenSendStream(t.Context())
		require.NoError(t, err)
		heartbeats.SetPriority(transport.PriorityControl)
		go func() {
			for {
				if _, err := heartbeats.Write(make([]byte, 8)); err != nil {
					return
				}
				time.Sleep(250 * time.Millisecond)
			}
		}()
		link.stream, err = link.sender.OpenSendStream(t.Context())
		require.NoError(t, err)
		link.stream.SetPriority(priority)
		const dataStreamType = 1 // Heartbeats are zeros.
		_, err = link.stream.Write([]byte{dataStreamType})
		require.NoError(t, err)
		for range 2 {
			go func() {
				if stream, err := link.receiver.AcceptReceiveStream(t.Context()); err == nil {
					streamType, destination := make([]byte, 1), io.Discard
					if _, _ = stream.Read(streamType); streamType[0] == dataStreamType {
						destination = link
					}
					_, _ = io.Copy(destination, stream)
				}
			}()
		}
		test(t, link)
	})
}

// sendBurst writes byteCount bytes in chunks, and returns the time until the
// last is read, and the bytes on the wire per byte of payload.
func (l *simulatedLink) sendBurst(t *testing.T, byteCount int) (duration time.Duration, overhead float64) {
	startTime, expectedBytes := time.Now(), l.receivedBytes.Load()+int64(byteCount)
	sentBytesBefore := l.getForwardBytes()
	for chunk := range slices.Chunk(make([]byte, byteCount), 64<<10) {
		_, err := l.stream.Write(chunk)
		require.NoError(t, err)
	}
	for l.receivedBytes.Load() < expectedBytes {
		receiveWithTimeout(t, l.progress)
	}
	duration = time.Since(startTime)
	sentBytes := l.getForwardBytes()
	return duration, float64(sentBytes-sentBytesBefore) / float64(byteCount)
}

func writeUntilError(stream io.Writer) {
	for chunk := make([]byte, 64<<10); ; {
		if _, err := stream.Write(chunk); err != nil {
			return
		}
	}
}

// measureGoodput returns the Mbit/s read during duration, and the bytes on the wire per byte read.
func (l *simulatedLink) measureGoodput(duration time.Duration) (mbitPerSecond, overhead float64) {
	receivedBytesBefore := l.receivedBytes.Load()
	sentBytesBefore := l.getForwardBytes()
	time.Sleep(duration)
	sentBytes := l.getForwardBytes()
	receivedBytes := float64(l.receivedBytes.Load() - receivedBytesBefore)
	return receivedBytes * 8e-6 / duration.Seconds(), float64(sentBytes-sentBytesBefore) / receivedBytes
}
