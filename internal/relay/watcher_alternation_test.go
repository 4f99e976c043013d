package relay

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/announceid"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// subscriberModel is the set of names that one subscriber has. It fails the test unless the starts and ends of each name alternate.
type subscriberModel struct {
	t           *testing.T
	description string
	config      announce.WatcherConfig
	// decodeMessage applies the first message of data.
	decodeMessage func(s *subscriberModel, data []byte) (byteCount int, err error)

	watcher     *announce.Watcher
	activeNames map[string]bool
	namesByID   []string // An ended ID has an empty name.
	pausedUntil timing.Time
}

func (s *subscriberModel) applyChange(name string, isActive bool) {
	if s.activeNames[name] == isActive && (!isActive || !s.config.RepeatsStarts) {
		s.t.Fatalf("%s: %q has active=%t twice in a row", s.description, name, isActive)
	}
	if s.activeNames[name] = true; !isActive {
		delete(s.activeNames, name)
	}
}

func (s *subscriberModel) applyNumberedChange(suffix string, id uint64, isActive bool) {
	if isActive {
		s.namesByID = append(s.namesByID, v1.JoinPath(s.config.Prefix, suffix))
		id = uint64(len(s.namesByID) - 1)
	}
	if s.applyChange(s.namesByID[id], isActive); !isActive {
		s.namesByID[id] = ""
	}
}

// HandleChange implements announce.ChangeObserver, which is the source of the event stream.
func (s *subscriberModel) HandleChange(change announce.Change, p, _ *claims.Publication) {
	if change == announce.Move {
		require.True(s.t, s.activeNames[p.GetName()], "%s: %q moves while it is absent", s.description, p.GetName())
	} else {
		s.applyChange(p.GetName(), !change.IsEnd())
	}
}

func (s *subscriberModel) readOutput(limit int) {
	for data := s.watcher.AppendOutput(nil, limit); len(data) > 0; {
		byteCount, err := s.decodeMessage(s, data)
		require.NoError(s.t, err, s.description)
		data = data[byteCount:]
	}
}

func decodeNamedChange(s *subscriberModel, data []byte) (int, error) {
	var message v1.Announce
	byteCount, err := v1.ParseAnnounce(data, &message)
	s.applyChange(v1.JoinPath(s.config.Prefix, string(message.Suffix)), message.Active)
	return byteCount, err
}

func decodeLite06Change(s *subscriberModel, data []byte) (int, error) {
	var message v1.Announce
	var reference v1.AnnounceReference
	byteCount, err := v1.ParseAnnounceChange(data, &message, &reference)
	s.applyNumberedChange(string(message.Suffix), reference.ID, reference.Type == v1.AnnounceStart)
	return byteCount, err
}

func decodeLite07Change(s *subscriberModel, data []byte) (int, error) {
	var message v1.Discovery
	byteCount, err := v1.ParseDiscovery(data, &message)
	s.applyNumberedChange(message.Suffix, message.ID, message.Type == v1.AnnounceStart)
	return byteCount, err
}

func decodeMoQTChange(s *subscriberModel, data []byte) (int, error) {
	message, byteCount, err := moqt.Draft22.ParseMessage(data)
	name := s.config.Prefix
	for _, segment := range message.Namespace {
		name = v1.JoinPath(name, segment)
	}
	s.applyChange(name, message.Type == moqt.TypeNamespace)
	return byteCount, err
}

// listSubscriberModels returns a subscriber of each encoder.
func listSubscriberModels(t *testing.T, prefix string) []*subscriberModel {
	claimEncoder := announceid.ClaimEncoder{RelayID: 1, DescribeStart: func(buffer []byte, _ []uint64) ([]byte, bool) { return append(buffer, 'x'), false }}
	models := []*subscriberModel{
		{description: "moq-lite-04", decodeMessage: decodeNamedChange},
		{description: "leased stream", decodeMessage: decodeNamedChange, config: announce.WatcherConfig{RepeatsStarts: true}},
		{description: "moq-lite-05", decodeMessage: decodeNamedChange, config: announce.WatcherConfig{Encoder: (&announceid.Encoder{Version: v1.Lite05}).NewSource("")}},
		{description: "moq-lite-06", decodeMessage: decodeLite06Change, config: announce.WatcherConfig{Encoder: (&announceid.Encoder{Version: v1.Lite06}).NewSource("")}},
		{description: "moq-lite-07", decodeMessage: decodeLite07Change, config: announce.WatcherConfig{Encoder: claimEncoder.NewSource("")}},
		{description: "MoQT", decodeMessage: decodeMoQTChange, config: announce.WatcherConfig{Encoder: moqtEncoder{}}},
	}
	for _, s := range models {
		s.t, s.activeNames, s.config.Prefix, s.config.Wake = t, map[string]bool{}, prefix, func() {}
		s.description += fmt.Sprintf(" of prefix %q", prefix)
	}
	return models
}

// Ranges of names start, end, move, expire and are taken over. Subscribers join at any time, read any
// amount, and pause for longer than timing.Retention, after which the indexes in their queues are reused.
func TestStartsAndEndsAlternateAndConvergeWithAnyBacklog(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runRandomBacklogs(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func runRandomBacklogs(t *testing.T, random *rand.Rand) {
	const nameCount, stepCount = 600, 80
	m, names := nodetest.NewPath(t, 3, false), nodetest.GenerateNames(0, nameCount)
	edge, events := m.Relays[1], &subscriberModel{t: t, description: "events", activeNames: map[string]bool{}}
	edge.Announcer.SetObserver(events)
	edge.Announcer.ReportAllChanges(true)
	var publishers []*nodetest.Publisher
	for _, r := range m.Relays {
		publishers = append(publishers, r.AddPublisher(), r.AddAuthenticatedPublisher("alice", 7))
	}
	subscribers := append(listSubscriberModels(t, ""), listSubscriberModels(t, "events")...)
	readOutput := func(s *subscriberModel, limit int) {
		if s.watcher == nil {
			s.watcher = edge.Announcer.AddWatcher(s.config)
		}
		s.readOutput(limit)
	}
	for range stepCount {
		p, firstIndex, isStart := publishers[random.IntN(len(publishers))], random.IntN(nameCount), random.IntN(2) == 0
		for _, name := range names[firstIndex:min(firstIndex+1+random.IntN(nameCount), nameCount)] {
			if isStart {
				_ = p.Session.Publish([]byte(name), 7) // The session may have the name already.
			} else {
				p.Session.Unpublish([]byte(name))
			}
		}
		p.IsSilent = random.IntN(10) == 0
		m.AdvanceTime([]time.Duration{0, nodetest.Step, timing.Tick, time.Second, timing.Lease}[random.IntN(5)])
		for _, s := range subscribers {
			if random.IntN(10) == 0 {
				s.pausedUntil = m.Now + time.Duration(random.Int64N(int64(2*timing.Retention)))
			} else if m.Now >= s.pausedUntil {
				readOutput(s, 1<<random.IntN(17))
			}
		}
	}
	for _, p := range publishers {
		p.IsSilent = false
	}
	for range 2 * timing.Lease / timing.Tick {
		m.AdvanceTime(timing.Tick)
		for _, s := range subscribers {
			readOutput(s, 1<<30)
		}
	}
	expectedNames := map[string]bool{}
	for _, name := range names {
		if edge.FindAnnounced(name) != nil {
			expectedNames[name] = true
		}
	}
	for _, s := range append(subscribers, events) {
		require.Equal(t, expectedNames, s.activeNames, s.description)
	}
}
