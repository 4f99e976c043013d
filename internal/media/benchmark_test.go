package media

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fanOut is one node with a writer and its viewers.
type fanOut struct {
	node    *Node
	writer  *Writer
	viewers []*Viewer
	object  Object
}

func newFanOut(tb testing.TB, viewerCount int) *fanOut {
	f := &fanOut{node: (&testMesh{TB: tb}).addRelay().Node}
	source := f.node.AddSource(SourceConfig{Broadcast: testTrack.Broadcast})
	source.AddPublication(Publication{ID: 1}, nil)
	f.writer = source.StartLog(testTrack.Name, WriterConfig{Header: LogHeader{ID: 1}})
	for range viewerCount {
		f.viewers = append(f.viewers, f.addViewer())
	}
	f.node.Run()
	return f
}

func (f *fanOut) addViewer() *Viewer {
	viewer := f.node.AddViewer(ViewerConfig{Track: testTrack, Preferences: Preferences{MaxLatency: 5 * time.Second}})
	viewer.SetAnnounced(Publication{ID: 1})
	return viewer
}

// passObject writes an object at 50 per second, and returns how many viewers have taken it.
func (f *fanOut) passObject() (takenCount int) {
	f.node.Advance(f.node.now + 20*time.Millisecond)
	if f.writer.next.Index == 50 {
		f.writer.FinishGroup()
	}
	_ = f.writer.AppendObject(&f.object)
	f.node.Run()
	for _, viewer := range f.viewers {
		for event, isFound := viewer.TakeEvent(); isFound; event, isFound = viewer.TakeEvent() {
			if event.Kind == EventObject {
				takenCount++
			}
		}
	}
	return takenCount
}

func TestViewersAllocateNothingPerObject(t *testing.T) {
	const viewerCount = 1000
	f, takenCount := newFanOut(t, viewerCount), 0
	allocationCount := testing.AllocsPerRun(200, func() { takenCount = f.passObject() })
	require.Equal(t, viewerCount, takenCount)
	require.LessOrEqual(t, allocationCount, 1.0, "for one object and all viewers")
}

func BenchmarkFanOut(b *testing.B) {
	for _, viewerCount := range []int{1, 100, 10_000} {
		b.Run(fmt.Sprint(viewerCount), func(b *testing.B) {
			f := newFanOut(b, viewerCount)
			for b.Loop() {
				f.passObject()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*viewerCount), "ns/viewer")
		})
	}
}

func BenchmarkJoinAndLeave(b *testing.B) {
	for _, viewerCount := range []int{1, 100, 10_000} {
		b.Run(fmt.Sprint(viewerCount), func(b *testing.B) {
			f := newFanOut(b, viewerCount)
			for b.Loop() {
				f.node.Advance(f.node.now + time.Millisecond)
				viewer := f.addViewer()
				f.node.Run()
				viewer.Close()
				f.node.Run()
			}
		})
	}
}

// BenchmarkReviewOfFragmentedRequests has as many ranges as one client's limits allow for a log.
func BenchmarkReviewOfFragmentedRequests(b *testing.B) {
	const subscriptionCount = 64
	m := &testMesh{TB: b}
	relay := m.addNode(Config{RelayID: 1})
	relay.defaultRoute = Route{Session: relay.AddSession(SessionConfig{})}
	session, track := relay.AddSession(SessionConfig{}), Track{"x", "video"}
	for id := range uint64(subscriptionCount) {
		request := Request{Subscription: SubscriptionID(id + 1), Track: track, Log: 1, Publication: Publication{1, 2}}
		for group := range uint64(MaxRanges) {
			request.Ranges = append(request.Ranges, Range{Position{group, 2 * id}, Position{group, 2*id + 1}})
		}
		if err := session.HandleMessage(request); err != nil {
			b.Fatal(err)
		}
	}
	for b.Loop() {
		relay.HandleRouteChange(track.Broadcast)
		relay.Run()
	}
}
