package relay

import (
	"errors"
	"io"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/announceid"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// listedNamesPerMessage count as one start for the announce rate. Each costs this relay a lookup, and a start goes to all relays.
const listedNamesPerMessage = 64

// maxTurnSiblingSteps take about as long as a phase of the client's loop. The bytes of the input do not bound them.
const maxTurnSiblingSteps = 1 << 14

// announceReader publishes what a client announces within its grant.
type announceReader struct {
	messageReader
	namePublisher
	root           string             // The absolute prefix of the stream's request.
	listing        *publisher.Request // Nil except on the stream of a listing, which only confirms broadcasts.
	unawaitedCount int                // The names of listing that have confirmed nothing.
	message        v1.Announce
	ids            announceDecoder
	refusals       refusalQueue
	// refusalCode is that of the latest refusal, or 0. The stream is reset with it, which tells a client that has sent FIN to wait for a REFUSAL.
	refusalCode transport.ErrorCode
}

// announceDecoder is an announceid.Decoder or ClaimDecoder.
type announceDecoder interface {
	ParseMessage(data []byte, message *v1.Announce) (change announceid.Change, byteCount int, err error)
	FinishStart(message *v1.Announce, isAccepted bool)
}

// requestAnnouncements starts to read the client's broadcasts, which end with that stream or the session.
// It requests every name, whatever the grant, so that a refusal can be reported.
func (p *liteProtocol) requestAnnouncements() {
	c, reader := p.client, &announceReader{root: p.grant.Root, ids: &announceid.Decoder{Version: p.version}}
	reader.namePublisher = namePublisher{client: c, requestTime: time.Now(), reportRefusal: reader.queueRefusal}
	stream, err := c.session.OpenStream(c.session.Context())
	if err == nil && c.writeAnnounceRequest(stream, "") == nil {
		c.callOnLoop(func() {
			p.announcements, c.evidence.input = reader, &reader.messageReader
			reader.startInputLocked(c, stream, reader)
		})
	}
}

func (a *announceReader) handleEndLocked(err error) {
	c := a.client
	if a.listing != nil {
		c.handleListingEndLocked(a.listing, err)
		return
	}
	c.closePublisherLocked()
	if _, isTransportError := errors.AsType[*transport.Error](err); isTransportError || errors.Is(err, io.EOF) || isTimeout(err) || c.session.Context().Err() != nil {
		a.stream.CancelWrite(a.refusalCode)
		a.stream.CancelRead(a.refusalCode)
	} else {
		c.closeSession(err)
	}
}

func (c *client) writeAnnounceRequest(stream transport.SendStream, prefix string) error {
	request := v1.AnnounceRequest{Prefix: prefix, ExcludeHop: c.relay.id}
	return writeHeader(stream, c.version.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, request), transport.PriorityAnnounce)
}

// handleBytesLocked implements inputHandler. It enforces the announce rate by pausing the input.
func (a *announceReader) handleBytesLocked(data []byte, isDrained bool) (consumedBytes int, err error) {
	c := a.client
	stepLimit := c.relay.node.Table.CountSiblingSteps() + maxTurnSiblingSteps
	for isFull := len(data) > 0; isFull; isFull = a.batch.IsFull() {
		byteCount, err := a.handleBatchLocked(data[consumedBytes:], stepLimit)
		consumedBytes += byteCount
		isCheckDue := errors.Is(err, errPredecessorCheckDue)
		if err != nil && !isCheckDue {
			return consumedBytes, err
		}
		if delay := a.batch.ReserveRate(); isCheckDue || delay > 0 {
			a.pauseInputLocked(func() error { return a.waitForLimits(isCheckDue, delay) })
			return consumedBytes, nil
		}
	}
	if a.listing == nil {
		c.recordInputLocked(len(data), isDrained && !a.hasYielded)
	}
	return consumedBytes, nil
}

// chargeListedNameLocked counts a name that confirms nothing. The relay has asked for it, unless the listing exceeds the session's table.
func (a *announceReader) chargeListedNameLocked() {
	if a.unawaitedCount++; a.unawaitedCount%listedNamesPerMessage == 0 || a.unawaitedCount > a.client.countBroadcastsLocked() {
		a.batch.MessageCount++
	}
}

// handleBatchLocked counts every message but the end or the confirmation of a live broadcast, which its start has paid for.
func (a *announceReader) handleBatchLocked(data []byte, stepLimit uint64) (consumedBytes int, err error) {
	c, r := a.client, a.client.relay
	if a.listing != nil && c.publisher == nil {
		return 0, io.EOF
	}
	a.batch = c.quota.StartBatch(r.getTableUsageLocked())
	hasEnd := false
	for !a.batch.IsFull() {
		if a.hasYielded = r.node.Table.CountSiblingSteps() >= stepLimit; a.hasYielded {
			break
		}
		change, byteCount, err := a.ids.ParseMessage(data[consumedBytes:], &a.message)
		if errors.Is(err, v1.ErrIncomplete) {
			break
		} else if err != nil && !errors.Is(err, v1.ErrNameLimit) { // publishNameLocked checks the limits.
			return consumedBytes, err
		}
		consumedBytes += byteCount
		a.name = v1.AppendJoinedPath(a.name[:0], a.root, a.message.Suffix)
		switch {
		case change == announceid.ChangeNone:
			a.batch.MessageCount++
		case a.listing != nil:
			if a.message.Active {
				a.ids.FinishStart(&a.message, false)
			}
			if !a.message.Active {
				a.batch.MessageCount++
			} else if !c.publisher.HandleListedName(a.listing, a.name, getHopID(a.message.Hops)) {
				a.chargeListedNameLocked()
			}
		case a.message.Active:
			hasEnd = change == announceid.ChangeRestart && c.unpublishNameLocked(a.name) || hasEnd
			previousCount := c.countBroadcastsLocked()
			c.activeCount++
			a.batch.MessageCount++
			if err := a.publishNameLocked(a.message.Suffix, a.message.Hops); err != nil {
				c.activeCount--
				return consumedBytes - byteCount, err
			}
			a.ids.FinishStart(&a.message, c.countBroadcastsLocked() > previousCount)
		case c.publisher != nil && string(a.message.Suffix) == v1.EchoSuffix && c.publisher.HandleEcho():
		case !c.unpublishNameLocked(a.name): // The hop list is ignored: a client ends only its own broadcasts.
			a.batch.MessageCount++
		default:
			hasEnd = true
		}
	}
	if c.publisher != nil {
		c.publisher.HandleInput()
	}
	if hasEnd && a.batch.MessageCount > 0 {
		r.node.Table.Review() // A name that has ended and started again does so in one step for subscribers.
	}
	r.tickBytes += consumedBytes
	return consumedBytes, nil
}
