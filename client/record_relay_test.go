package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/records"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// extendedSession has negotiated transport.ProtocolClient.
type extendedSession struct{ transport.Session }

func (extendedSession) GetProtocol() string { return transport.ProtocolClient }

// recordRelay is a scriptedRelay with a media.Node, in which the test writes the logs of the track "data" of "a".
type recordRelay struct {
	*scriptedRelay
	loop          *driver.Loop
	node          *media.Node
	announcements transport.Stream
}

func (*recordRelay) FindNextHop(string, media.Publication) media.Route { return media.Route{} }
func (*recordRelay) ListPublications(string) []media.Publication       { return nil }

func runWithRecordRelay(t *testing.T, test func(t *testing.T, relay *recordRelay)) {
	runWithProtocol(t, transport.ProtocolClient, func(t *testing.T, scripted *scriptedRelay) {
		relay := &recordRelay{scriptedRelay: scripted, loop: driver.NewLoop()}
		defer relay.loop.Close()
		relay.node = media.NewNode(media.Config{Router: relay, RelayID: relayID}, 0)
		relay.loop.SetMachine(relay.node)
		test(t, relay)
	})
}

// acceptViewer serves the current session, in which the client subscribes.
func (r *recordRelay) acceptViewer() {
	r.serveRecords()
	r.announcements = r.acceptAnnounceStream("a")
}

func (r *recordRelay) serveRecords() {
	r.loop.Attach(r.session, driver.SessionConfig{}, func(session *driver.Session) driver.Protocol {
		return records.New(session, r.node, records.Config{})
	}).AcceptGroups()
}

// scriptedLog is the log of one publication.
type scriptedLog struct {
	relay  *recordRelay
	writer *media.Writer
}

// startLog announces a publication whose log has the same ID.
func (r *recordRelay) startLog(header media.LogHeader) scriptedLog {
	log := r.addLog(header)
	r.send(r.announcements, encodeActive("", uint64(header.ID)))
	return log
}

func (r *recordRelay) addLog(header media.LogHeader) scriptedLog {
	log := scriptedLog{relay: r}
	r.loop.Call(func() {
		source := r.node.AddSource(media.SourceConfig{Broadcast: "a"})
		source.AddPublication(media.Publication{ID: uint64(header.ID), Origin: relayID}, nil)
		log.writer = source.StartLog("data", media.WriterConfig{Header: header})
	})
	return log
}

func (l scriptedLog) writeGroup(payloads ...string) {
	l.relay.loop.Call(func() {
		l.writer.FinishGroup()
		for _, payload := range payloads {
			assert.NoError(l.relay.t, l.writer.AppendObject(&media.Object{Payload: []byte(payload)}))
		}
	})
	advanceTime(50 * time.Millisecond)
}

func (l scriptedLog) endLog(reason media.EndReason, code transport.ErrorCode) {
	l.relay.loop.Call(func() { l.writer.End(reason, uint64(code)) })
	advanceTime(50 * time.Millisecond)
}

// subscriptionRecord holds the payloads of a call of SubscribeWithOptions. The other fields are valid after its result.
type subscriptionRecord struct {
	recorder[string]
	reports     []Report
	finalResult Result
}

// startViewer subscribes with a handler that takes frameDuration.
func (r *recordRelay) startViewer(options SubscribeOptions, frameDuration time.Duration) *subscriptionRecord {
	record := &subscriptionRecord{recorder: recorder[string]{result: make(chan error, 1)}}
	options.OnReport = func(report Report) { record.reports = append(record.reports, report) }
	go func() {
		var err error
		record.finalResult, err = r.client.SubscribeWithOptions(r.t.Context(), "a", "data", options, func(frame Frame) {
			record.addItems(string(frame.Payload))
			time.Sleep(frameDuration)
		})
		record.result <- err
	}()
	r.acceptViewer()
	return record
}
