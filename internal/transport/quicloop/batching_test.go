package quicloop

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
)

// batchingFixture sends the times of its writes to a loop on a shared host.
type batchingFixture struct {
	t                 *testing.T
	startTime         time.Time
	socket            *hostSocket // The receiver's, like loop.
	loop              *Loop
	sender            *Conn
	output            transport.SendStream
	isBatchingAllowed atomic.Bool

	mutex    sync.Mutex
	maxDelay time.Duration
}

func runBatchingTest(t *testing.T, runTest func(*batchingFixture)) {
	bubble.RunTest(t, func(t *testing.T) {
		f, accepted := &batchingFixture{t: t, startTime: time.Now()}, make(chan *Conn, 1)
		addEndpoint := func(socket *hostSocket) *Endpoint {
			e, err := NewLoop().addEndpointOn(socket, createOptions(t, func(c *Conn) { accepted <- c }))
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, e.Close("the test has ended")) })
			return e
		}
		f.socket, _ = newHostSockets()
		f.loop = addEndpoint(f.socket).loop
		go f.loop.RunLoop(func() time.Time {
			if f.isBatchingAllowed.Load() {
				f.loop.AllowBatching(100 * time.Millisecond)
			}
			return time.Time{}
		})
		var err error
		f.sender, err = addEndpoint(f.socket.remote).Dial(t.Context(), f.socket.address)
		require.NoError(t, err)
		f.output, err = f.sender.OpenSendStream(t.Context())
		require.NoError(t, err)
		f.output.SetPriority(transport.PriorityAnnounce)
		f.writeTime()
		receiver := <-accepted
		stream, err := receiver.AcceptReceiveStream(t.Context())
		require.NoError(t, err)
		var input atomic.Value
		f.mutex.Lock()
		input.Store(receiver.PollStream(stream, func() {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.readTimes(input.Load().(transport.PolledStream))
		}))
		f.mutex.Unlock()
		runTest(f)
	})
}

func (f *batchingFixture) encodeTime() []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(time.Since(f.startTime)))
}

func (f *batchingFixture) takeMaxDelay() (maxDelay time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maxDelay, f.maxDelay = f.maxDelay, 0
	return maxDelay
}

func (f *batchingFixture) writeTime() {
	_, err := f.output.Write(f.encodeTime())
	require.NoError(f.t, err)
}

func (f *batchingFixture) readTimes(input transport.PolledStream) {
	for data, _ := input.Peek(); len(data) >= 8; data, _ = input.Peek() {
		f.maxDelay = max(f.maxDelay, time.Since(f.startTime)-time.Duration(binary.BigEndian.Uint64(data)))
		input.Discard(8)
	}
}

// measureSecond writes once per period for two seconds, and returns the receiver's figures for the last.
func (f *batchingFixture) measureSecond(schedulingDelay, period time.Duration) (wakeUpCount int, maxDelay time.Duration) {
	for range 2 {
		f.socket.runLocked(func() { f.socket.schedulingDelay, f.socket.wakeUpCount = schedulingDelay, 0 })
		f.takeMaxDelay()
		for range time.Second / period {
			f.writeTime()
			time.Sleep(period)
		}
	}
	f.socket.runLocked(func() { wakeUpCount = f.socket.wakeUpCount })
	return wakeUpCount, f.takeMaxDelay()
}

const sharedHostDelay = 2 * time.Millisecond

func TestLoopBatchesWakeUpsOnlyWhileAllowedAndWaitingForACore(t *testing.T) {
	const period = 3 * time.Millisecond
	runBatchingTest(t, func(f *batchingFixture) {
		_, maxDelay := f.measureSecond(sharedHostDelay, period)
		require.LessOrEqual(t, maxDelay, pathDelay+sharedHostDelay, "batching is not allowed")

		f.isBatchingAllowed.Store(true)
		wakeUpCount, maxDelay := f.measureSecond(sharedHostDelay, period)
		require.LessOrEqual(t, wakeUpCount, int(time.Second/maxBatchInterval)+1)
		require.LessOrEqual(t, maxDelay, pathDelay+maxBatchInterval+sharedHostDelay)

		wakeUpCount, maxDelay = f.measureSecond(0, period)
		require.Equal(t, pathDelay, maxDelay, "the host has an idle core")
		require.LessOrEqual(t, wakeUpCount, int(time.Second/period+time.Second/maxBatchInterval)+2, "its samples add few wake-ups")

		f.measureSecond(sharedHostDelay, period)
		f.isBatchingAllowed.Store(false)
		_, maxDelay = f.measureSecond(sharedHostDelay, period)
		require.LessOrEqual(t, maxDelay, pathDelay+sharedHostDelay, "the permission has expired")
	})
}

func TestUrgentOutputLeavesBeforeALaterHandlerRuns(t *testing.T) {
	runBatchingTest(t, func(f *batchingFixture) {
		loop := f.sender.loop
		output := f.sender.QueueStream(f.output, 0, nil)
		var wakeBulkHandler atomic.Value
		wake := loop.AddUrgentHandler(func() time.Time {
			require.NoError(t, output.Queue(f.encodeTime()))
			wakeBulkHandler.Load().(func())()
			return time.Time{}
		})
		wakeBulkHandler.Store(loop.AddHandler(func() time.Time {
			time.Sleep(25 * time.Millisecond) // A full round of media.
			return time.Time{}
		}))
		time.Sleep(time.Second)
		f.takeMaxDelay()
		wake()
		time.Sleep(time.Second)
		require.Equal(t, pathDelay, f.takeMaxDelay())
	})
}

// A handler may have postponed a timeout to the next batch, and applies it whenever it runs.
func TestHandlerThatIsWokenBetweenBatchesFollowsAllInput(t *testing.T) {
	runBatchingTest(t, func(f *batchingFixture) {
		var unreadCount atomic.Int64
		wake := f.loop.AddHandler(func() time.Time {
			f.socket.runLocked(func() { unreadCount.Add(int64(len(f.socket.queue))) })
			return time.Time{}
		})
		f.isBatchingAllowed.Store(true)
		f.measureSecond(sharedHostDelay, 3*time.Millisecond)
		for range 10 {
			f.writeTime()
			time.Sleep(2 * pathDelay)
			wake()
			time.Sleep(2 * sharedHostDelay)
		}
		require.Zero(t, unreadCount.Load())
	})
}

func TestBatchOfJoinedDatagramsFitsADefaultSocketBuffer(t *testing.T) {
	const messageBytes, period, defaultBufferBytes = 60_000, time.Millisecond, 208 << 10
	b := batching{allowedUntil: quic.Never, schedulingDelay: maxDelaySample, timerDeadline: quic.Never}
	for now := period; now < time.Second; now += period {
		b.countMessage(messageBytes)
		b.recordInput(now)
	}
	require.Less(t, int(b.interval/period)*messageBytes, defaultBufferBytes)
}

func TestLoopWaitsForNoMoreThanAFullBatch(t *testing.T) {
	const period = 100 * time.Microsecond
	runBatchingTest(t, func(f *batchingFixture) {
		f.isBatchingAllowed.Store(true)
		_, maxDelay := f.measureSecond(sharedHostDelay, period)
		require.LessOrEqual(t, maxDelay, pathDelay+fullBatchCount*period+sharedHostDelay)
	})
}

func TestBatchingCausesNoRetransmissionAndNoLongerRoundTrip(t *testing.T) {
	for _, period := range []time.Duration{3 * time.Millisecond, 23 * time.Millisecond, 41 * time.Millisecond} {
		runBatchingTest(t, func(f *batchingFixture) {
			f.isBatchingAllowed.Store(true)
			f.output.SetPriority(transport.PriorityMedia) // Its packets have no copies, and are acknowledged promptly.
			f.measureSecond(sharedHostDelay, period)
			previous := f.sender.GetStatistics()
			f.measureSecond(sharedHostDelay, period)
			actual := f.sender.GetStatistics()
			require.EqualValues(t, 2*(time.Second/period), actual.PacketsSent-previous.PacketsSent)
			require.Less(t, actual.SmoothedRoundTrip, 2*pathDelay+sharedHostDelay)
		})
	}
}
