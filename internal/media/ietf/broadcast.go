package ietf

import (
	"errors"
	"sync/atomic"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// Broadcast is the media state of one name while a client publishes it. The caller creates it when Config.FindBroadcast
// or a PUBLISH first needs it, so a name without viewers costs the loop nothing. Only the atomic fields may be used outside the loop.
type Broadcast struct {
	// HasNamespace is set while the client has a PUBLISH_NAMESPACE for the name. Otherwise it is asked for no track.
	HasNamespace atomic.Bool
	// ExpectedCount is the number of calls of HandlePublish that are on their way to the loop.
	ExpectedCount atomic.Int32

	session       *Session
	name          string
	source        *media.Source
	upstreams     map[string]*upstream // By the track's name in the log.
	publicationID uint64               // The latest.
	hasEnded      bool
}

// takeMessages gets only what the node sends before a publication has its source.
func (s *Session) takeMessages() {
	for {
		switch message := s.neighbor.TakeMessage().(type) {
		case nil:
			return
		case media.Query:
			target := message.Publication
			if message.Kind == media.QueryLocate {
				target = message.Via
			}
			if b, publication := s.config.FindBroadcast(message.Track.Broadcast); b != nil && publication.ID == target.ID {
				s.addPublication(b, message.Track.Broadcast, publication)
			} else {
				_ = s.neighbor.HandleMessage(media.Refusal{Query: message.ID, IsAbsent: true}) // It is valid.
			}
		case media.Request: // For a log that no source has.
			_ = s.neighbor.HandleMessage(media.Unavailable{Subscription: message.Subscription, Ranges: message.Ranges})
		}
	}
}

func (s *Session) addPublication(b *Broadcast, name string, publication media.Publication) {
	if b.source == nil {
		b.session, b.name, b.upstreams, s.broadcasts[b] = s, name, map[string]*upstream{}, struct{}{}
		b.source = s.node.AddSource(media.SourceConfig{Broadcast: name, OnReady: s.loop.NewTask(b.serveDemands).Schedule})
	}
	b.publicationID = publication.ID
	b.source.AddPublication(publication, nil)
	b.closeIfEnded()
}

func (b *Broadcast) serveDemands() {
	for b.ExpectedCount.Load() == 0 {
		demand, isFound := b.source.TakeDemand()
		switch u := b.upstreams[demand.TrackName]; {
		case !isFound:
			return
		case u != nil: // Its StartLog has answered the demand.
		case b.HasNamespace.Load() && !b.hasEnded:
			b.subscribeToTrack(demand)
		default:
			b.source.RefuseTrack(demand.TrackName, uint64(transport.CodeNotFound))
		}
	}
}

// HandlePublish takes over the stream of a PUBLISH whose namespace is the name of b. It calls releaseName once
// the publisher has ended the track, and onClose once its last objects have been read. A refusal calls both.
func (s *Session) HandlePublish(stream *driver.Stream, message moqt.Message, b *Broadcast, name string, publication media.Publication, releaseName, onClose func()) {
	b.ExpectedCount.Add(-1)
	s.addPublication(b, name, publication)
	defer b.serveDemands()
	trackName := media.NestTrackName("", message.TrackName)
	previous := b.upstreams[trackName]
	refusal, isRefused := checkTrack(&message)
	switch {
	case isRefused:
	case b.hasEnded:
		refusal, isRefused = MakeRequestError(transport.CodeLimitExceeded), true
	case previous != nil && previous.onClose != nil && previous.done == nil:
		refusal, isRefused = MakeRefusal(moqt.ErrorDuplicate, "the session publishes this track already"), true
	}
	if isRefused {
		s.config.LogProblem("refused a track", "name", name, "track", message.TrackName, "error", refusal.Reason)
		s.Refuse(stream, refusal)
		releaseName()
		onClose()
		return
	}
	if previous != nil && previous.done != nil {
		previous.finishLog(true)
	} else if previous != nil {
		previous.stopLog()
	}
	u := b.addUpstream(trackName, stream)
	u.releaseName, u.onClose = releaseName, onClose
	u.isPaused = message.Parameters.GetNumber(moqt.ParameterForward, 1) == 0
	u.stopObserving = s.adapter.Observe(name, u.reviewTrack)
	u.startLog(&message)
	u.reviewTrack()
}

// reviewAcceptance answers a PUBLISH once viewers can find its name, since a short track could otherwise end while that waits at a gate.
func (u *upstream) reviewAcceptance() {
	s := u.session
	if u.stopObserving == nil || !u.isClosed && s.config.Directory.FindServed(u.track.Broadcast).Publication.ID < u.broadcast.publicationID && !u.isDue(u.startTime+maxGateWait) {
		return
	}
	u.stopObserving()
	u.stopObserving = nil
	forward := moqt.Parameters{Numbers: map[moqt.ParameterType]uint64{moqt.ParameterForward: 1}}
	if s.config.Draft.IsResumedByPublishOK {
		s.sendMessage(u.stream, moqt.Message{Type: moqt.TypeRequestOK, Parameters: forward})
	} else if s.sendMessage(u.stream, moqt.Message{Type: moqt.TypeRequestOK}); u.isPaused {
		s.sendMessage(u.stream, moqt.Message{Type: moqt.TypeRequestUpdate, RequestID: s.config.TakeRequestID(), Parameters: forward})
	}
}

// checkTrack returns the reason for which the track of a PUBLISH or a SUBSCRIBE_OK cannot be copied.
func checkTrack(message *moqt.Message) (refusal moqt.Message, isRefused bool) {
	var err error
	switch largest := message.Parameters.Largest; {
	case message.Properties.FindMandatory() != 0:
		return MakeRefusal(moqt.ErrorUnsupportedExtension, "the track has a mandatory property that the relay does not implement"), true
	case len(message.Properties) > moqt.MaxPropertiesBytes:
		err = errors.New("the track's properties exceed 15 KiB")
	case largest != nil && largest.Group >= media.MaxNumber:
		err = errGroupLimit
	default:
		return refusal, false
	}
	return MakeRefusal(moqt.ErrorNotSupported, err.Error()), true
}

// End follows the end of the name. Its tracks have drainTimeout for their last objects.
func (b *Broadcast) End() {
	if b.hasEnded {
		return
	}
	b.hasEnded = true
	for _, u := range b.upstreams {
		u.startDrain()
	}
	b.closeIfEnded()
}

func (b *Broadcast) closeIfEnded() {
	if b.hasEnded && b.source != nil && len(b.upstreams) == 0 {
		b.source.Close()
		delete(b.session.broadcasts, b)
	}
}
