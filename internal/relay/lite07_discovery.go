package relay

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
	"github.com/relaymesh/relaymesh/internal/wire/announceid"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var errAnnounceStreamStopped = errors.New("the client has stopped the announce stream")

// discovery07 is the pair of unidirectional announce streams of moq-lite-07. Each has its sender's edits of the
// prefixes that it watches, and its answers to the other's. It is the watchCodec of all prefixes. Relay.mutex guards it.
type discovery07 struct {
	writer  *announceWriter
	encoder announceid.ClaimEncoder
	unsent  []byte // Messages that precede the next output.

	prefixes     map[uint64]*watchedPrefix // By prefix ID.
	unsyncedIDs  []uint64
	nextPrefixID uint64
	// edit collects the parts of the client's edit. isEditing lasts from its last part to its answer.
	edit      v1.Discovery
	isEditing bool

	// openEditCount of the relay's edits have no answer. Only the oldest has been sent. All but the first of a session are echoes.
	openEditCount int
	hasEditOK     bool
}

type watchedPrefix struct {
	prefix  string
	sources []*announce.Watcher
}

// startDiscovery waits for the client's stream if input is nil. It requests every name, whatever the grant, so that a refusal is logged.
func (d *discovery07) startDiscovery(c *client, input transport.ReceiveStream) {
	reader := &announceReader{root: c.grant.Root, ids: &announceid.ClaimDecoder{OnEdit: d.addEditLocked, OnEditOK: d.handleEditOKLocked}}
	reader.namePublisher = namePublisher{client: c, requestTime: time.Now(), reportRefusal: func([]byte, announceRefusal) {}}
	ctx := c.session.Context()
	output, err := c.session.OpenSendStream(ctx)
	if err == nil {
		request := v1.AppendDiscovery([]byte{v1.StreamAnnounce07}, &v1.Discovery{Type: v1.AnnounceEdit, AddedPrefixes: []string{""}})
		err = writeHeader(output, request, transport.PriorityAnnounce)
	}
	for err == nil && input == nil {
		input, err = acceptAnnounceStream(c)
	}
	if err != nil {
		c.closeSession(err)
		return
	}
	c.callOnLoop(func() {
		d.openEditCount, d.prefixes, d.encoder = 1, map[uint64]*watchedPrefix{}, announceid.ClaimEncoder{RelayID: c.relay.id, DescribeStart: describeClaim}
		w := &announceWriter{client: c, watchRequest: watchRequest{codec: d, appendHops: c.appendClaimFieldsLocked}}
		d.writer, w.isPaused = w, true
		w.startWriterLocked(output.(transport.ReceiveStream), nil)
		w.stream = announceOutput{w.stream, c}
		c.evidence.input = &reader.messageReader
		reader.startInputLocked(c, input, reader)
		reader.stream = announceInput{reader.stream}
		context.AfterFunc(ctx, func() { c.callOnLoop(func() { w.endInputLocked(ctx.Err()) }) })
	})
}

// acceptAnnounceStream returns nil for a stream of another type. No group precedes the announcement of its broadcast.
func acceptAnnounceStream(c *client) (transport.ReceiveStream, error) {
	stream, err := c.session.AcceptReceiveStream(c.session.Context())
	if err != nil {
		return nil, err
	}
	if streamType, _ := v1.ReadVarint(stream); streamType == v1.StreamAnnounce07 {
		return stream, nil
	}
	stream.CancelRead(transport.CodeNotSupported)
	return nil, c.watchLimiter.Wait(c.session.Context())
}

// announceOutput and announceInput ignore the direction that their streams lack.
type (
	announceOutput struct {
		transport.ControlStream
		client *client
	}
	announceInput struct{ transport.ControlStream }
)

func (announceOutput) CancelRead(transport.ErrorCode) {}
func (o announceOutput) CancelWrite(transport.ErrorCode) {
	o.client.closeSession(errAnnounceStreamStopped)
}
func (announceInput) CancelWrite(transport.ErrorCode) {}

// appendClaimFieldsLocked supplies the argument of describeClaim: the ID and the run of p, and that ID again if the client publishes p.
func (c *client) appendClaimFieldsLocked(fields []uint64, p *claims.Publication) []uint64 {
	var ownID uint64
	if p.GetOwner() == any(&c.endpoint) {
		ownID = p.ID
	}
	return append(fields, p.ID, uint64(p.GetRun()), ownID)
}

// describeClaim hides a broadcast from the session that publishes it.
func describeClaim(buffer []byte, fields []uint64) (identity []byte, isUnavailable bool) {
	return lite.AppendIdentity(buffer, fields[0], publisher.Run(fields[1])), fields[0] == fields[2]
}

func (d *discovery07) sendMessageLocked(message *v1.Discovery) {
	d.unsent = v1.AppendDiscovery(d.unsent, message)
	d.writer.startWritingLocked()
}

// addEditLocked takes a part of the client's edit. The limits can block, and must not delay the client's own ends.
func (d *discovery07) addEditLocked(part *v1.Discovery) error {
	edit := &d.edit
	edit.RemovedIDs, edit.AddedPrefixes = append(edit.RemovedIDs, part.RemovedIDs...), append(edit.AddedPrefixes, part.AddedPrefixes...)
	switch {
	case d.isEditing:
		return fmt.Errorf("%w: an ANNOUNCE_REQUEST precedes the answer to the previous one", v1.ErrMalformed)
	case len(edit.RemovedIDs) > len(d.prefixes):
		return fmt.Errorf("%w: an ANNOUNCE_REQUEST removes %d of %d prefixes", v1.ErrMalformed, len(edit.RemovedIDs), len(d.prefixes))
	case len(edit.AddedPrefixes) > quota.MaxWatchedPrefixes:
		return fmt.Errorf("an ANNOUNCE_REQUEST adds over %d prefixes", quota.MaxWatchedPrefixes)
	case part.HasMore:
		return v1.CheckPrefixSet(edit.AddedPrefixes)
	}
	for _, id := range edit.RemovedIDs {
		if d.prefixes[id] == nil {
			return fmt.Errorf("%w: prefix ID %d is unknown", v1.ErrMalformed, id)
		}
		d.removePrefixLocked(id)
	}
	added := edit.AddedPrefixes
	if err := d.checkOverlapLocked(added); err != nil {
		return err
	}
	d.edit, d.isEditing = v1.Discovery{}, true
	go d.addPrefixes(added)
	return nil
}

func (d *discovery07) removePrefixLocked(id uint64) {
	w, sources := d.writer, d.prefixes[id].sources
	if delete(d.prefixes, id); !w.hasEnded {
		w.removeWatchersLocked(sources)
		w.prefixCount -= max(len(sources), 1)
		w.client.quota.Release(quota.WatchedPrefixes, max(len(sources), 1))
	}
}

func (d *discovery07) checkOverlapLocked(added []string) error {
	if len(added) == 0 {
		return nil
	}
	prefixes := slices.Clone(added)
	for watched := range maps.Values(d.prefixes) {
		prefixes = append(prefixes, watched.prefix)
	}
	return v1.CheckPrefixSet(prefixes)
}

// addPrefixes answers the edit. A prefix cannot be refused by itself, so a limit closes the session.
func (d *discovery07) addPrefixes(added []string) {
	w, c := d.writer, d.writer.client
	granted, prefixCount := make([][]string, len(added)), 0
	for index, prefix := range added {
		granted[index] = c.grant.IntersectGet(prefix)
		c.recordWatch(prefix, len(granted[index]) > 0)
		prefixCount += max(len(granted[index]), 1)
	}
	if prefixCount > 0 {
		if refusal := c.listenerSession.Acquire(quota.WatchedPrefixes, prefixCount); refusal != nil {
			c.session.Close(c.recordRequestRefusal(*refusal), refusal.Description)
			return
		}
	}
	wait.Sleep(c.session.Context(), c.watchLimiter.ReserveN(time.Now(), max(prefixCount, 1)).Delay())
	c.callOnLoop(func() {
		if d.isEditing = false; w.hasEnded {
			return
		}
		d.sendMessageLocked(&v1.Discovery{Type: v1.AnnounceEditOK})
		w.prefixCount, w.isScanning = w.prefixCount+prefixCount, true
		for index, prefix := range added {
			previousCount := len(w.sources)
			w.addWatchersLocked(granted[index])
			d.prefixes[d.nextPrefixID] = &watchedPrefix{prefix, slices.Clone(w.sources[previousCount:])}
			d.unsyncedIDs, d.nextPrefixID = append(d.unsyncedIDs, d.nextPrefixID), d.nextPrefixID+1
		}
	})
}

func (d *discovery07) newEncoder(prefix string) announce.Encoder { return d.encoder.NewSource(prefix) }

func (d *discovery07) finishOutput(output []byte, _ bool) []byte {
	output, d.unsent = slices.Insert(output, 0, d.unsent...), nil
	hasWork := func(source *announce.Watcher) bool { return source.IsScanning() || source.HasQueuedStarts() }
	d.unsyncedIDs = slices.DeleteFunc(d.unsyncedIDs, func(id uint64) bool {
		watched := d.prefixes[id]
		isSynced := watched != nil && !slices.ContainsFunc(watched.sources, hasWork)
		if isSynced {
			output = v1.AppendDiscovery(output, &v1.Discovery{Type: v1.AnnounceSynced, ID: id})
		}
		return isSynced || watched == nil
	})
	return output
}

func (*discovery07) handleInput([]byte) (consumedBytes int, err error) { return 0, nil }

// editSender is the publisher.Client of moq-lite-07. Its echo is an empty edit, whose answer follows the client's earlier ends.
type editSender struct {
	requestSender
	discovery *discovery07
}

func (s *editSender) SendRequest(*publisher.Request) {
	if s.discovery.openEditCount++; s.discovery.openEditCount == 1 {
		s.discovery.sendMessageLocked(&v1.Discovery{Type: v1.AnnounceEdit})
	}
}

func (d *discovery07) handleEditOKLocked() (isEcho bool, err error) {
	if d.openEditCount == 0 {
		return false, fmt.Errorf("%w: an ANNOUNCE_OK answers no request", v1.ErrMalformed)
	}
	if d.openEditCount--; d.openEditCount > 0 {
		d.sendMessageLocked(&v1.Discovery{Type: v1.AnnounceEdit})
	}
	isEcho, d.hasEditOK = d.hasEditOK, true
	return isEcho, nil
}
