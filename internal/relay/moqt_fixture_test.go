package relay_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/moqtclient"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var moqtDrafts = map[string]*moqt.Draft{"18": moqt.Draft18, "22": moqt.Draft22}

// moqtPeer is a scripted client. Unless its options have other handlers, it queues the relay's requests and describes each delivery.
type moqtPeer struct {
	*moqtclient.Session
	t        *testing.T
	draft    *moqt.Draft
	requests chan *moqtclient.Request

	mutex               sync.Mutex
	subscribed, fetched []string
}

func dialMoQT(t *testing.T, address string, options moqtclient.Options) *moqtPeer {
	t.Helper()
	p := &moqtPeer{t: t, draft: options.Draft, requests: make(chan *moqtclient.Request, 64)}
	if options.OnRequest == nil {
		options.OnRequest = func(request *moqtclient.Request) { p.requests <- request }
	}
	if options.OnDelivery == nil {
		options.OnDelivery = p.recordDelivery
	}
	var err error
	p.Session, err = moqtclient.Dial(t.Context(), address, options)
	require.NoError(t, err)
	t.Cleanup(p.Close)
	return p
}

func (r *testRelay) connectMoQT(t *testing.T, draft *moqt.Draft, setup ...moqt.Pair) *moqtPeer {
	t.Helper()
	return dialMoQT(t, r.GetClientAddress(), moqtclient.Options{Draft: draft, Setup: setup})
}

func describeDelivery(d moqtclient.Delivery) string {
	stream := fmt.Sprintf("%d/%d", d.Group, d.Subgroup)
	if d.IsDatagram {
		stream = fmt.Sprintf("%d/datagram", d.Group)
	}
	switch {
	case d.IsFetched && errors.Is(d.End, io.EOF):
		return "FIN"
	case errors.Is(d.End, io.EOF):
		return stream + " FIN"
	case d.End != nil:
		return stream + " reset"
	case d.RangeKind == moqt.RangeUnknown:
		return fmt.Sprintf("unknown up to group %d", d.Group)
	case d.Status == moqt.StatusEndOfGroup:
		return fmt.Sprintf("%s #%d end of group", stream, d.Object.Object)
	case d.Status == moqt.StatusEndOfTrack:
		return fmt.Sprintf("%s #%d end of track", stream, d.Object.Object)
	case len(d.Properties) > 0:
		return fmt.Sprintf("%s #%d %s, priority %d, properties %x", stream, d.Object.Object, d.Payload, d.Priority, []byte(d.Properties))
	}
	return fmt.Sprintf("%s #%d %s", stream, d.Object.Object, d.Payload)
}

func (p *moqtPeer) recordDelivery(d moqtclient.Delivery) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if d.IsFetched {
		p.fetched = append(p.fetched, describeDelivery(d))
	} else {
		p.subscribed = append(p.subscribed, describeDelivery(d))
	}
}

// waitForObjects waits until expected, in any order, is all that subscriptions have delivered since the last call.
func (p *moqtPeer) waitForObjects(expected ...string) {
	p.t.Helper()
	waitUntilEqual(p.t, slices.Sorted(slices.Values(expected)), func() []string {
		return readLocked(&p.mutex, func() []string { return slices.Sorted(slices.Values(p.subscribed)) })
	})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.subscribed = p.subscribed[len(expected):]
}

// waitForFetched waits for one whole fetch stream.
func (p *moqtPeer) waitForFetched(expected ...string) {
	p.t.Helper()
	waitUntilEqual(p.t, append(expected, "FIN"), func() []string { return readLocked(&p.mutex, func() []string { return slices.Clone(p.fetched) }) })
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.fetched = nil
}

func (p *moqtPeer) waitForClose(expectedCode uint64) {
	p.t.Helper()
	waitUntil(p.t, "the session is closed", func() bool { return p.Context().Err() != nil })
	var closure *quic.ApplicationError
	require.ErrorAs(p.t, context.Cause(p.Context()), &closure)
	require.EqualValues(p.t, expectedCode, closure.ErrorCode, closure.ErrorMessage)
}

// moqtRequest is a request stream whose errors fail the test.
type moqtRequest struct {
	*moqtclient.Request
	t *testing.T
}

func makeMoQTRequest(messageType moqt.MessageType, name, trackName string) moqt.Message {
	return moqt.Message{Type: messageType, Namespace: moqt.SplitPath(name), TrackName: trackName}
}

func makeMoQTFetch(name string, firstGroup, lastGroup uint64) moqt.Message {
	message := makeMoQTRequest(moqt.TypeFetch, name, "video")
	message.Parameters.Filter = &moqt.Filter{
		Kind: moqt.FilterAbsolute, Start: moqt.Location{Group: firstGroup}, End: moqt.Location{Group: lastGroup, Object: moqt.Unbounded.Object},
	}
	return message
}

func (p *moqtPeer) openRequest(message moqt.Message) moqtRequest {
	p.t.Helper()
	request, err := p.SendRequest(message)
	require.NoError(p.t, err)
	return moqtRequest{request, p.t}
}

func (p *moqtPeer) publishNamespace(name string) moqtRequest {
	p.t.Helper()
	request := p.openRequest(makeMoQTRequest(moqt.TypePublishNamespace, name, ""))
	request.expectMessage(moqt.TypeRequestOK)
	return request
}

// subscribeVideo waits for a publisher.
func (p *moqtPeer) subscribeVideo(name string, parameters moqt.Parameters) moqtRequest {
	message := makeMoQTRequest(moqt.TypeSubscribe, name, "video")
	message.Parameters = parameters
	message.Parameters.SetNumber(moqt.ParameterRendezvousTimeout, uint64(waitTimeout.Milliseconds()))
	return p.openRequest(message)
}

func (p *moqtPeer) acceptRequest(expectedType moqt.MessageType) moqtRequest {
	p.t.Helper()
	waitUntil(p.t, "a request arrives", func() bool { return len(p.requests) > 0 })
	request := <-p.requests
	require.Equal(p.t, expectedType, request.Message.Type)
	return moqtRequest{request, p.t}
}

// writeSubgroup writes objects with ids to a new stream of the track alias 0. The payload of each is its group and ID.
func (p *moqtPeer) writeSubgroup(header moqt.Subgroup, ids ...uint64) *moqtclient.SubgroupWriter {
	p.t.Helper()
	writer, err := p.OpenSubgroup(header)
	for _, id := range ids {
		err = errors.Join(err, writer.WriteObject(makeMoQTObject(header.Group, id)))
	}
	require.NoError(p.t, err)
	return writer
}

func makeMoQTObject(group, id uint64) moqt.Object {
	return moqt.Object{Location: moqt.Location{Group: group, Object: id}, Payload: fmt.Appendf(nil, "%d.%d", group, id)}
}

func (r moqtRequest) sendMessage(message moqt.Message) {
	r.t.Helper()
	require.NoError(r.t, r.SendMessage(message))
}

func (r moqtRequest) expectMessage(expectedType moqt.MessageType) moqt.Message {
	r.t.Helper()
	require.NoError(r.t, r.SetReadDeadline(time.Now().Add(waitTimeout)))
	message, err := r.ReadMessage()
	require.NoError(r.t, err)
	require.Equal(r.t, expectedType, message.Type, "code %#x, reason %q", message.Code, message.Reason)
	return message
}

// expectEnd reads a REQUEST_ERROR or a PUBLISH_DONE, and FIN.
func (r moqtRequest) expectEnd(expectedType moqt.MessageType, expectedCode uint64) moqt.Message {
	r.t.Helper()
	message := r.expectMessage(expectedType)
	require.Equal(r.t, expectedCode, message.Code, message.Reason)
	_, err := r.ReadMessage()
	require.ErrorIs(r.t, err, io.EOF)
	return message
}

// observeNamespaces passes the starts and ends under prefix to o.
func (p *moqtPeer) observeNamespaces(prefix string, o *observer) {
	request := p.openRequest(makeMoQTRequest(moqt.TypeSubscribeNamespace, prefix, ""))
	request.expectMessage(moqt.TypeRequestOK)
	require.NoError(p.t, request.SetReadDeadline(time.Time{}))
	go func() {
		for message, err := request.ReadMessage(); err == nil; message, err = request.ReadMessage() {
			suffix, _ := message.Namespace.JoinPath()
			o.recordBatch([]v1.Announce{{Active: message.Type == moqt.TypeNamespace, Suffix: []byte(suffix)}})
		}
	}()
}

// makeMoQTVersion returns the row of a draft in TestEachPairOfVersions.
func makeMoQTVersion(draft *moqt.Draft) clientVersion {
	return clientVersion{
		hasTimestamps: true,
		publish: func(t *testing.T, address, name string, track *numberedTrack) (leave, kill func()) {
			p := dialMoQT(t, address, moqtclient.Options{Draft: draft, OnRequest: func(request *moqtclient.Request) { serveNumberedTrack(request, track) }})
			return p.publishNamespace(name).Cancel, p.Kill
		},
		connectViewer: func(t *testing.T, address string, o *observer) func(string, *numberedViewer) {
			dialMoQT(t, address, moqtclient.Options{Draft: draft}).observeNamespaces("", o)
			return func(name string, viewer *numberedViewer) { viewNumberedTrack(t, address, draft, name, viewer) }
		},
	}
}

func serveNumberedTrack(request *moqtclient.Request, track *numberedTrack) {
	done := moqt.Message{Type: moqt.TypePublishDone, Code: moqt.DoneTrackEnded}
	_ = request.SendMessage(moqt.Message{
		Type: moqt.TypeSubscribeOK, TrackAlias: request.Message.RequestID, Properties: moqt.MakePairs(moqt.Pair{Type: moqt.PropertyTimescale, Number: numberedTimescale}),
	})
	err := track.produceGroups(request.Context(), func(firstNumber int) error {
		writer, err := request.Session.OpenSubgroup(moqt.Subgroup{
			TrackAlias: request.Message.RequestID, Group: uint64(firstNumber / numberedFramesPerGroup), HasProperties: true, IsGroupEnd: true,
		})
		for index := 0; index < numberedFramesPerGroup && err == nil; index++ {
			number := firstNumber + index
			err = writer.WriteObject(moqt.Object{
				Location: moqt.Location{Object: uint64(index)}, Payload: []byte(strconv.Itoa(number)),
				Properties: moqt.MakePairs(moqt.Pair{Type: moqt.PropertyTimestamp, Number: uint64(number * numberedTimestampStep)}),
			})
		}
		if done.StreamCount++; err == nil {
			err = writer.Close()
		}
		return err
	})
	if err == nil {
		_ = errors.Join(request.SendMessage(done), request.Close())
	}
}

// viewNumberedTrack reports the end once PUBLISH_DONE and all the streams that it counts have arrived.
func viewNumberedTrack(t *testing.T, address string, draft *moqt.Draft, name string, viewer *numberedViewer) {
	var timescale uint64
	isAnswered, streamEnds := make(chan struct{}), make(chan struct{}, 1<<16)
	defer close(isAnswered)
	request := dialMoQT(t, address, moqtclient.Options{Draft: draft, OnDelivery: func(d moqtclient.Delivery) {
		<-isAnswered
		if timestamp, _ := d.Properties.FindNumber(moqt.PropertyTimestamp); d.End == nil {
			viewer.recordFrame(d.Payload, float64(timestamp)/float64(max(timescale, 1)))
		} else {
			streamEnds <- struct{}{}
		}
	}}).openRequest(makeMoQTRequest(moqt.TypeSubscribe, name, numberedTrackName))
	timescale, _ = request.expectMessage(moqt.TypeSubscribeOK).Properties.FindNumber(moqt.PropertyTimescale)
	require.NoError(t, request.SetReadDeadline(time.Time{}))
	go func() {
		done, err := request.ReadMessage()
		if err != nil || done.Code != moqt.DoneTrackEnded {
			viewer.recordEnd(fmt.Errorf("PUBLISH_DONE has code %#x and reason %q, or error %v", done.Code, done.Reason, err)) //nolint:errorlint // It must not wrap io.EOF.
			return
		}
		for range done.StreamCount {
			select {
			case <-streamEnds:
			case <-t.Context().Done():
				return
			}
		}
		viewer.recordEnd(io.EOF)
	}()
}
