package driver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Half of the groups arrive at once, and the others 20 ms apart. The processor completes one round every 10 ms.
func TestGroupsThatWaitTogetherShedNoSubscriber(t *testing.T) {
	const viewerCount, groupCount, frameCount, roundInterval = 15, 60, 3, 10 * time.Millisecond
	loop, frame := NewLoop(), make([]byte, 15_000)
	session := &Session{loop: loop, config: SessionConfig{IsClient: true}, events: instantSession{}}
	var flows []*Flow
	var streams []*Stream
	for index := range viewerCount {
		flows = append(flows, session.NewFlow(FlowConfig{OnShed: func() { t.Errorf("viewer %d is shed", index) }}))
	}
	runRounds := func(duration time.Duration) {
		for range duration / roundInterval {
			loop.now += roundInterval
			loop.timers.runDueTimers(loop.now, roundCost)
			loop.scheduler.sendOutput()
		}
	}
	for sequence := range uint64(groupCount) {
		for _, flow := range flows {
			stream := flow.OpenGroup(sequence, nil)
			for range frameCount {
				stream.WriteFrame(nil, frame)
			}
			stream.Finish()
			streams = append(streams, stream)
		}
		if sequence >= groupCount/2 {
			runRounds(20 * time.Millisecond)
		}
	}
	runRounds(8 * time.Second)
	for _, stream := range streams {
		require.Zero(t, stream.GetUnsentBytes())
	}
}
