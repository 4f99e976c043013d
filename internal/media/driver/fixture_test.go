package driver

import (
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// receivedGroup is what has arrived of one group stream.
type receivedGroup struct {
	v1.Group
	data    []byte
	err     error
	endTime time.Duration
}

func (g receivedGroup) isComplete() bool { return errors.Is(g.err, io.EOF) }

// groupRecorder is a Protocol that reads all groups, except those of ignoredID and hoardedID.
type groupRecorder struct {
	groups     []*receivedGroup
	closeCause error
}

const (
	ignoredID = 100 // Its groups stay in the transport.
	hoardedID = 101 // Its groups are read and never discarded, like an incomplete frame.
)

func (*groupRecorder) HandleSubscribe(stream *Stream, _ v1.Subscribe) {
	stream.SetReader(ReaderFunc(func(stream *Stream) {
		data, err := stream.Peek()
		stream.Write(data)
		if stream.Discard(len(data)); err != nil {
			stream.Finish()
		}
	}))
}

func (r *groupRecorder) HandleGroup(stream *Stream, header v1.Group) {
	group := &receivedGroup{Group: header}
	r.groups = append(r.groups, group)
	stream.SetPaused(header.SubscribeID == ignoredID)
	stream.SetReader(ReaderFunc(func(stream *Stream) {
		if header.SubscribeID != hoardedID {
			data, err := stream.Peek()
			group.data, group.err, group.endTime = append(group.data, data...), err, stream.session.loop.GetTime()
			stream.Discard(len(data))
		}
	}))
}

func (*groupRecorder) HandleHeaderFailure(error) {}
func (r *groupRecorder) HandleClose(cause error) { r.closeCause = cause }

// testLink has a loop at each end. Its sender is a relay's side of a client session.
type testLink struct {
	*transporttest.Link
	sender, receiver *Session
	recorder         groupRecorder
}

func attachLink(t *testing.T, link *transporttest.Link, receiverLoop *Loop, receiverConfig SessionConfig) *testLink {
	l := &testLink{Link: link}
	l.sender = NewLoop().Attach(link.Listener, SessionConfig{IsClient: true}, func(*Session) Protocol { return &groupRecorder{} })
	l.receiver = receiverLoop.Attach(link.Dialer, receiverConfig, func(*Session) Protocol { return &l.recorder })
	l.receiver.AcceptGroups()
	t.Cleanup(l.sender.loop.Close)
	t.Cleanup(receiverLoop.Close)
	return l
}

// runOnBothTransports runs test in virtual time, on a blocking transport and on a transport.EventSession.
func runOnBothTransports(t *testing.T, options transporttest.Options, test func(*testing.T, *testLink)) {
	t.Parallel()
	for name, newLink := range map[string]func(testing.TB, transporttest.Options) *transporttest.Link{
		"blocking": transporttest.NewLink, "events": transporttest.NewPeerLink,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, attachLink(t, newLink(t, options), NewLoop(), SessionConfig{})) })
		})
	}
}

func (l *testLink) newFlow(options FlowOptions) (flow *Flow) {
	l.sender.loop.Call(func() { flow = l.sender.NewFlow(FlowConfig{FlowOptions: options}) })
	return flow
}

// sendGroup queues a group, which is complete unless it has hoardedID.
func sendGroup(flow *Flow, header v1.Group, observer WriteObserver, payloads ...[]byte) {
	flow.session.loop.Post(func() {
		stream := flow.OpenGroup(header.Sequence, observer)
		stream.Write(v1.AppendGroup([]byte{v1.StreamGroup}, header))
		for _, payload := range payloads {
			stream.WriteFrame(nil, payload)
		}
		if header.SubscribeID != hoardedID {
			stream.Finish()
		}
	})
}

// listCompleteGroups returns them in the order of their ends.
func (l *testLink) listCompleteGroups() (groups []receivedGroup) {
	l.receiver.loop.Call(func() {
		for _, group := range l.recorder.groups {
			if group.isComplete() {
				groups = append(groups, *group)
			}
		}
	})
	slices.SortStableFunc(groups, func(a, b receivedGroup) int { return int(a.endTime - b.endTime) })
	return groups
}

func listSequences(groups []receivedGroup) (sequences []uint64) {
	for _, group := range groups {
		sequences = append(sequences, group.Sequence)
	}
	return sequences
}
