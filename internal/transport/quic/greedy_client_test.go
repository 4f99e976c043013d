package quic

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// acknowledgeExcept acknowledges each of the listener's packets from firstNumber on that has no frame for which isWithheld holds.
func (p *connectionPair) acknowledgeExcept(firstNumber int64, isWithheld func(sentFrame) bool) {
	sent := &p.listener.application.sent
	var numbers []int64
	for number := max(firstNumber, sent.packets.start); number < sent.packets.end; number++ {
		packet := sent.packets.getElement(number)
		isOmitted := packet.isSkipped
		for index := range int64(packet.frameCount) {
			isOmitted = isOmitted || isWithheld(*sent.frames.getElement(packet.firstFrame + index))
		}
		if !isOmitted {
			numbers = append(numbers, number)
		}
	}
	for _, number := range numbers {
		p.injectFrames(appendVarints(nil, frameAck, number, 0, 0, 0))
	}
}

func TestWithheldAcknowledgementOfOneFrameHoldsBoundedMemory(t *testing.T) {
	p := connectClient(t, time.Millisecond)
	output := requireValue(p.listener.OpenStream(Unidirectional))
	p.injectFrames(appendVarints(nil, frameMaxData, 1<<40, frameMaxStreamData, output.id, 1<<40))
	chunk := make([]byte, 16<<10)
	for endTime := p.now + 12*time.Second; p.now < endTime; {
		if output.GetUnsentBytes() < MaxDatagramBytes { // The writer obeys the back pressure.
			require.NoError(t, output.Queue(chunk))
		}
		firstNumber := p.listener.application.sent.packets.end
		p.listener.HandleTimeout(p.now)
		takeDatagrams(p.listener, p.now)
		p.now += 2 * time.Millisecond
		p.acknowledgeExcept(firstNumber, func(frame sentFrame) bool { return frame.frameType == frameStream && frame.value == 0 })
	}
	assert.InEpsilon(t, maxClientHeldBytes, len(output.output.queue.data), 0.1)
}

func TestStreamsThatCannotCompleteHoldBoundedMemory(t *testing.T) {
	for name, test := range map[string]struct{ hasHeader, isCancelled, isAcknowledged bool }{
		"finished without stream credit":                {isAcknowledged: true},
		"cancelled with a header without stream credit": {hasHeader: true, isCancelled: true, isAcknowledged: true},
		"cancelled without acknowledgements":            {isCancelled: true},
	} {
		t.Run(name, func(t *testing.T) {
			const streamLimit = 2000
			p := newClientPair(t, time.Millisecond).completeHandshake(t)
			p.listener.RaiseLimits(Limits{StreamCount: streamLimit})
			p.listener.peer.uniStreamData, p.listener.peer.hasResetStreamAt = 0, true
			p.injectFrames(appendVarints(nil, frameMaxUniStreams, 1<<40))
			for range 60 {
				for range 100 {
					if !test.isCancelled && p.listener.IsBacklogged() {
						break
					}
					output, err := p.listener.OpenStream(Unidirectional)
					if err != nil {
						break
					}
					if output.SetPriority(transport.PriorityMedia); test.hasHeader {
						require.NoError(t, output.QueueHeader([]byte{0x40, 0x54, 0}))
					}
					require.NoError(t, output.Queue(make([]byte, 100)))
					if output.Finish(); test.isCancelled {
						output.CancelWrite(transport.CodeGroupTooOld)
					}
				}
				firstNumber := p.listener.application.sent.packets.end
				p.listener.HandleTimeout(p.now)
				takeDatagrams(p.listener, p.now)
				if p.now += 10 * time.Millisecond; test.isAcknowledged {
					p.acknowledgeExcept(firstNumber, func(sentFrame) bool { return false })
				}
				p.injectFrames([]byte{framePing})
			}
			require.NoError(t, p.listener.GetError())
			assert.LessOrEqual(t, len(p.listener.streams.streams), streamLimit)
		})
	}
}

func TestAcknowledgementOfAnOlderSkippedNumberClosesTheConnection(t *testing.T) {
	p := connectClient(t, time.Millisecond)
	sent := &p.listener.application.sent
	p.listener.SendPing() // Its record keeps the later ones.
	takeDatagrams(p.listener, p.now)
	var skippedNumbers []int64
	for len(skippedNumbers) <= len(p.listener.skips.recent) {
		number := sent.packets.end
		p.listener.SendPing()
		p.listener.recovery.pendingProbes = 1 // It stands for a large congestion window.
		if takeDatagrams(p.listener, p.now); sent.packets.getElement(number).isSkipped {
			skippedNumbers = append(skippedNumbers, number)
		}
	}
	skipped := skippedNumbers[0]
	p.injectFrames(appendVarints(nil, frameAck, skipped+1, 0, 0, 1))
	assert.ErrorContains(t, p.listener.GetError(), "never sent")
}

func TestKeyIsNotUsedBeyondItsConfidentialityLimit(t *testing.T) {
	p := connectClient(t, time.Millisecond)
	phase := &p.listener.keyPhase
	phase.updateInterval, phase.usageLimit = 500, 1000
	for range 2000 {
		p.now += promptAckDelay
		p.injectFrames([]byte{framePing})
		takeDatagrams(p.listener, p.now)
	}
	assert.LessOrEqual(t, p.listener.application.sent.packets.end-phase.firstSent, phase.usageLimit)
}

// The client acknowledges only the newest packet, so each of its small packets causes the retransmission of others.
func TestRetransmissionsOfTinyFramesCountForTheWorkBudget(t *testing.T) {
	for frameBytes, isExpensive := range map[int]bool{1: true, 100: false} {
		p := newClientPair(t, time.Millisecond).completeHandshake(t)
		p.listener.RaiseLimits(Limits{StreamCount: 10_000})
		p.injectFrames(appendVarints(nil, frameMaxUniStreams, 1<<40, frameMaxData, 1<<40))
		for range 10 * MaxDatagramBytes / (frameBytes + 4) {
			p.sendToClient(t, frameBytes)
		}
		takeDatagrams(p.listener, p.now)
		p.now += 2 * time.Millisecond
		sent := &p.listener.application.sent
		newest := sent.packets.end - 1
		p.injectFrames(appendVarints(nil, frameAck, newest, 0, 0, 0))
		require.Positive(t, p.listener.GetStatistics().PacketsLost)
		assert.Equal(t, isExpensive, p.listener.budget.repaidTime-p.now > workBudgetDivisor*50*time.Microsecond, "frameBytes %d", frameBytes)
	}
}
