//go:build linux

package edge

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/wire/announceid"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// broadcast is the true state of a name. It changes before its publisher announces the change,
// and at most once between two calls of watcherSet.waitForConvergence.
type broadcast struct {
	name   string
	isLive atomic.Bool
}

func newBroadcast(name string, isLive bool) *broadcast {
	b := &broadcast{name: name}
	b.isLive.Store(isLive)
	return b
}

// publisher announces its live broadcasts on all announce streams of its sessions.
type publisher struct {
	broadcasts []*broadcast
	hops       []uint64
	source     *mediaSource // Nil without tracks.

	mutex        sync.Mutex // Guards streams.
	streams      []announceStream
	requestCount atomic.Int64
}

type announceStream struct {
	io.Writer
	prefix string
}

func (p *publisher) serveAnnouncements(stream io.Writer, prefix string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	live := slices.DeleteFunc(slices.Clone(p.broadcasts), func(b *broadcast) bool { return !b.isLive.Load() })
	if added := (announceStream{stream, prefix}); p.writeStates(added, live) == nil {
		p.streams = append(p.streams, added)
	}
	p.requestCount.Add(1)
}

func (p *publisher) writeStates(stream announceStream, broadcasts []*broadcast) error {
	var output []byte
	for _, b := range broadcasts {
		if suffix, isMatch := v1.CutPrefix(b.name, stream.prefix); isMatch {
			output = v1.AppendAnnounce(output, b.isLive.Load(), []byte(suffix), p.hops)
		}
	}
	_, err := stream.Write(output)
	return err
}

// toggleBroadcasts ends the live ones of broadcasts and starts the others, in one write per stream.
func (p *publisher) toggleBroadcasts(broadcasts []*broadcast) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, b := range broadcasts {
		b.isLive.Store(!b.isLive.Load())
	}
	p.streams = slices.DeleteFunc(p.streams, func(stream announceStream) bool { return p.writeStates(stream, broadcasts) != nil })
	if len(p.streams) == 0 {
		return errors.New("the relay has no announce stream to a publisher")
	}
	return nil
}

// scope lists all broadcasts, live or not, under a prefix.
type scope struct {
	prefix        string
	broadcasts    []*broadcast
	indexBySuffix map[string]int
}

func newScope(prefix string, broadcasts ...*broadcast) *scope {
	s := &scope{prefix: prefix, broadcasts: broadcasts, indexBySuffix: make(map[string]int, len(broadcasts))}
	for index, b := range broadcasts {
		suffix, _ := v1.CutPrefix(b.name, prefix)
		s.indexBySuffix[suffix] = index
	}
	return s
}

// watcher checks the announcements of one announce stream.
type watcher struct {
	*scope
	mutex   sync.Mutex // Guards isShown.
	isShown []bool
	ids     announceid.Decoder
}

// applyAnnouncementLocked returns an error for a wrong answer. With allowsRestarts, the end of a live broadcast is none.
func (w *watcher) applyAnnouncementLocked(suffix []byte, isActive, allowsRestarts bool) (isRestart bool, err error) {
	index, isKnown := w.indexBySuffix[string(suffix)]
	if !isKnown {
		return false, fmt.Errorf("wrong answer: unknown name %q under prefix %q", suffix, w.prefix)
	}
	isLive := w.broadcasts[index].isLive.Load()
	isRestart = isLive && !isActive && allowsRestarts
	if isActive == w.isShown[index] || isActive != isLive && !isRestart {
		return false, fmt.Errorf("wrong answer: %s has active=%t, with shown=%t and live=%t", w.broadcasts[index].name, isActive, w.isShown[index], isLive)
	}
	w.isShown[index] = isActive
	return isRestart, nil
}

func (w *watcher) checkConvergence() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, b := range w.broadcasts {
		if isLive := b.isLive.Load(); w.isShown[index] != isLive {
			return fmt.Errorf("%s has shown=%t at a watcher of %q, expected %t", b.name, !isLive, w.prefix, isLive)
		}
	}
	return nil
}

// stormRecord holds the latencies of the announcements since startTime.
type stormRecord struct {
	startTime time.Duration
	histogram
}

// watcherSet is a group of watchers with common statistics. The zero value is empty.
type watcherSet struct {
	storm          atomic.Pointer[stormRecord]
	allowsRestarts atomic.Bool
	restartCount   atomic.Int64

	mutex    sync.Mutex // Guards watchers.
	watchers []*watcher
}

func (set *watcherSet) addWatcher(s *session, watched *scope) error {
	stream, err := s.sendRequest(v1.StreamAnnounce, s.version.AppendAnnounceRequest(nil, v1.AnnounceRequest{Prefix: watched.prefix}))
	if err != nil {
		return err
	}
	w := &watcher{scope: watched, isShown: make([]bool, len(watched.broadcasts)), ids: announceid.Decoder{Version: s.version}}
	go func() { s.trial.checkError(set.readAnnouncements(w, stream)) }()
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.watchers = append(set.watchers, w)
	return nil
}

// dialWatcher adds a watcher that has its own session.
func (set *watcherSet) dialWatcher(r *relay, watched *scope, options sessionOptions) error {
	s, err := r.trial.dialSession(r, options)
	if err != nil {
		return err
	}
	return set.addWatcher(s, watched)
}

// readAnnouncements returns nil at the end of stream, which appears as missing announcements.
func (set *watcherSet) readAnnouncements(w *watcher, stream io.Reader) (err error) {
	reader := v1.NewBatchReader(stream, v1.MaxMessageBytes)
	for consumedBytes := 0; err == nil; {
		data, readErr := reader.ReadBatch(consumedBytes)
		if readErr != nil {
			break
		}
		consumedBytes, err = set.applyBatch(w, data)
	}
	return err
}

func (set *watcherSet) applyBatch(w *watcher, data []byte) (consumedBytes int, err error) {
	now, storm := readClock(), set.storm.Load()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var message v1.Announce
	for {
		change, byteCount, err := w.ids.ParseMessage(data[consumedBytes:], &message)
		if errors.Is(err, v1.ErrIncomplete) {
			return consumedBytes, nil
		} else if err != nil {
			return 0, err
		}
		if consumedBytes += byteCount; change == announceid.ChangeNone {
			continue
		} else if message.Active {
			w.ids.FinishStart(&message, true)
		}
		switch isRestart, err := w.applyAnnouncementLocked(message.Suffix, message.Active, set.allowsRestarts.Load()); {
		case err != nil:
			return 0, err
		case isRestart:
			set.restartCount.Add(1)
		case storm != nil:
			storm.addSample(now - storm.startTime)
		}
	}
}

// waitForConvergence returns once each watcher has shown exactly the live broadcasts of its scope.
func (set *watcherSet) waitForConvergence(t *trial) {
	set.mutex.Lock()
	pending := set.watchers
	set.mutex.Unlock()
	t.waitUntil(func() error {
		for ; len(pending) > 0; pending = pending[1:] {
			if err := pending[0].checkConvergence(); err != nil {
				return err
			}
		}
		return nil
	})
}

func (set *watcherSet) getStormP99Milliseconds() float64 {
	storm := set.storm.Load()
	return storm.getP99Milliseconds(storm.countSamples())
}

// waitForTable returns once each of relays announces the live broadcasts of watched. Its watchers keep checking.
func (t *trial) waitForTable(watched *scope, relays ...*relay) {
	var set watcherSet
	for _, r := range relays {
		t.checkError(set.dialWatcher(r, watched, sessionOptions{}))
	}
	set.waitForConvergence(t)
}

// measureStorm toggles the selected broadcasts of all publishers at once, and waits until all sets have converged.
func (r *relay) measureStorm(publishers []*publisher, selectBroadcasts func(publisherIndex int) []*broadcast, sets ...*watcherSet) phaseUsage {
	records := make([]stormRecord, len(sets))
	return r.measurePhase("storm", func() {
		for index, set := range sets {
			records[index].startTime = readClock()
			set.storm.Store(&records[index])
		}
		var writes sync.WaitGroup
		for index, p := range publishers {
			writes.Go(func() { r.trial.checkError(p.toggleBroadcasts(selectBroadcasts(index))) })
		}
		writes.Wait()
		for _, set := range sets {
			set.waitForConvergence(r.trial)
		}
	})
}
