package litedriver

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// arbitrarySessions are a source and the subscribers of a node. They send well-formed messages with any values in any order.
type arbitrarySessions struct {
	*rand.Rand
	*testNode
	source        *scriptedSource
	subscriptions []scriptedSubscription
	streams       []transport.SendStream
	players       []*scriptedViewer
}

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func (a *arbitrarySessions) drawNumber() uint64 {
	return drawElement(a.Rand, 0, 0, 1, 2, 3, 4, 5, 9, testPublication.ID, v1.MaxVarint-1, v1.MaxVarint)
}

func (a *arbitrarySessions) drawOptions() v1.Options {
	return v1.Options{
		Ordered: a.IntN(2) == 0, StartGroup: a.drawNumber(), EndGroup: drawElement(a.Rand, 0, testPublication.ID, a.drawNumber()),
		MaxLatencyMilliseconds: drawElement(a.Rand, 0, v1.MarkerReportConfirmation, v1.MarkerReportRequest+a.Uint64N(5), a.drawNumber()),
	}
}

func (a *arbitrarySessions) runSourceStep() {
	for len(a.source.requests) > 0 {
		subscription := <-a.source.requests
		a.subscriptions, a.streams = append(a.subscriptions, subscription), append(a.streams, subscription)
		_, _ = subscription.Write(v1.AppendSubscribeOK(nil, a.drawOptions()))
	}
	if len(a.subscriptions) == 0 {
		return
	}
	switch latest := a.subscriptions[len(a.subscriptions)-1]; a.IntN(5) {
	case 0, 1:
		if group, err := a.source.Dialer.OpenSendStream(context.Background()); err == nil {
			header := v1.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: latest.ID, Sequence: a.drawNumber()})
			_, _ = group.Write(append(header, drawElement(a.Rand, "", wholeFrame, wholeFrame+wholeFrame, partialFrame)...))
			a.streams = append(a.streams, group)
		}
	case 2:
		_, _ = latest.Write(v1.AppendSubscribeDrop(nil, newDrop(a.drawNumber(), a.drawNumber(), v1.ReportSent+a.Uint64N(9)).Drop))
	case 3:
		_ = drawElement(a.Rand, a.streams...).Close()
	default:
		drawElement(a.Rand, a.streams...).CancelWrite(drawElement[transport.ErrorCode](a.Rand, 0, 2, 7, 13, 26, 30))
	}
}

func (a *arbitrarySessions) runStep() {
	switch choice := a.IntN(20); {
	case choice == 0:
		a.startViewer()
	case choice == 1 || len(a.players) == 0:
		a.players = append(a.players, a.subscribeAs(lite.Remote(a.IntN(4)), a.drawOptions()))
	case choice == 2:
		_, _ = drawElement(a.Rand, a.players...).Write(v1.AppendSubscribeUpdate(nil, a.drawOptions()))
	case choice == 3:
		a.setState(lite.State(a.IntN(5)), drawElement(a.Rand, testPublication, media.Publication{}))
	default:
		a.runSourceStep()
	}
	advanceTime(drawElement(a.Rand, 0, linkDelay, 3*linkDelay, 3*linkDelay, time.Second))
}

func FuzzArbitrarySessionsCauseNoPanicOrLeak(f *testing.F) {
	for seed := range uint64(100) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		synctest.Test(t, func(t *testing.T) {
			a := &arbitrarySessions{Rand: rand.New(rand.NewPCG(seed, 0)), testNode: newTestNode(t)}
			a.source = a.routeToScriptedSource(configureRemote(lite.Remote(seed % 4)))
			a.startViewer()
			for range 60 {
				a.runStep()
			}
			for _, player := range a.players {
				transport.ResetStream(player.Stream, transport.CodeCancelled)
			}
			for _, viewer := range a.viewers {
				a.loop.Call(viewer.Close)
			}
			advanceTime(time.Minute)
			var trackCount int
			var hasUpstreams bool
			a.loop.Call(func() { trackCount, hasUpstreams = a.node.GetStatistics().TrackCount, a.source.protocol.HasUpstreams() })
			require.Zero(t, trackCount)
			require.False(t, hasUpstreams)
		})
	})
}
