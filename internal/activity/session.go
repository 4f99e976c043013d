// Package activity records what client sessions do: the names that they watch, subscribe to and publish,
// the bytes of frames that they get, and the requests that are refused.
package activity

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// maxFinishedNames bounds the names that a Session keeps beyond those that it subscribes to.
	maxFinishedNames = 256
	maxWatches       = 16
	maxRefusals      = 8
	// maxTextBytes bounds a name that has not been validated.
	maxTextBytes = 1024
)

// Values of Refusal.Request.
const (
	RequestWatch     = "watch"
	RequestSubscribe = "subscribe"
	RequestPublish   = "publish"
)

// Usage is what one session has got of one broadcast.
type Usage struct {
	Name string `json:"name"`
	// Subscriptions is the current number.
	Subscriptions int `json:"subscriptions,omitempty"`
	// Bytes counts the payloads of the frames that were passed to the transport.
	Bytes uint64 `json:"bytes"`
}

// Refusal is a request that the relay has refused, or has left unanswered for lack of a grant.
type Refusal struct {
	Time    time.Time `json:"time"`
	Request string    `json:"request"`
	Name    string    `json:"name"`
	Reason  string    `json:"reason"`
}

// Report describes a session. All names are absolute.
type Report struct {
	// Watched holds the first prefixes whose announcements the session has requested.
	Watched    []string `json:"watched,omitempty"`
	Subscribed []Usage  `json:"subscribed,omitempty"`
	Published  []string `json:"published,omitempty"`
	// Refusals holds the latest ones, oldest first.
	Refusals []Refusal `json:"refusals,omitempty"`
}

// Owner takes the names that a Session no longer keeps.
type Owner interface {
	// HandleOverflow gets only the bytes that no earlier report had. It is called without the session's mutex, and must not block.
	HandleOverflow(report Report)
}

type usage struct {
	subscriptionCount int
	payloadBytes      atomic.Uint64
	// loggedBytes is the part of payloadBytes that TakeUnloggedUsage has returned.
	loggedBytes uint64
}

// Session is safe for concurrent use. Owner and Archive must be set before any call.
type Session struct {
	Owner Owner
	// Archive takes the bytes of the names that the session no longer keeps.
	Archive *Archive

	mutex    sync.Mutex
	usages   map[string]*usage
	watched  []string
	refusals []Refusal
	// published has one entry for each start.
	published []string
	// finishedCount is the number of usages without a subscription.
	finishedCount int
	// reportedBytes is the sum over the usages that have overflowed.
	reportedBytes uint64
	isFinished    bool
}

func (s *Session) getUsageLocked(name string) *usage {
	found := s.usages[name]
	if found == nil {
		if s.usages == nil {
			s.usages = map[string]*usage{}
		}
		found = &usage{}
		s.usages[name] = found
		s.finishedCount++
	}
	return found
}

// GetByteCounter returns the counter of Usage.Bytes, which is valid while the session subscribes to name.
func (s *Session) GetByteCounter(name string) *atomic.Uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &s.getUsageLocked(name).payloadBytes
}

// AddSubscriptions adds count, which may be negative, to the subscriptions to name.
func (s *Session) AddSubscriptions(name string, count int) {
	s.mutex.Lock()
	changed := s.getUsageLocked(name)
	if changed.subscriptionCount == 0 {
		s.finishedCount--
	}
	if changed.subscriptionCount += count; changed.subscriptionCount == 0 {
		s.finishedCount++
	}
	s.unlockAndOverflow()
}

// RecordPublication records the start of a broadcast.
func (s *Session) RecordPublication(name []byte) {
	s.mutex.Lock()
	s.published = append(s.published, string(name))
	s.unlockAndOverflow()
}

// unlockAndOverflow lets the limit grow with the current subscriptions, so that its scan costs constant time per name.
func (s *Session) unlockAndOverflow() {
	var report Report
	if len(s.published) >= maxFinishedNames {
		report.Published, s.published = s.published, nil
	}
	if !s.isFinished && s.finishedCount >= max(maxFinishedNames, len(s.usages)/4) {
		report.Subscribed, s.finishedCount = s.archiveUsagesLocked(false), 0
	}
	s.mutex.Unlock()
	if len(report.Published)+len(report.Subscribed) > 0 {
		s.Owner.HandleOverflow(report)
	}
}

// archiveUsagesLocked moves the names without a subscription, or all of them, to the archive. It returns their unlogged bytes.
func (s *Session) archiveUsagesLocked(includesSubscribed bool) (unlogged []Usage) {
	var archived []Usage
	for name, finished := range s.usages {
		if includesSubscribed || finished.subscriptionCount == 0 {
			byteCount := finished.payloadBytes.Load()
			archived, unlogged = append(archived, Usage{Name: name, Bytes: byteCount}), append(unlogged, Usage{Name: name, Bytes: byteCount - finished.loggedBytes})
			s.reportedBytes += byteCount
			delete(s.usages, name)
		}
	}
	if len(archived) > 0 {
		s.Archive.addUsages(s, archived, time.Now())
	}
	return unlogged
}

// TakeUnloggedUsage returns the bytes of each name since its previous call. No later report for the access log has them.
func (s *Session) TakeUnloggedUsage() (unlogged []Usage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFinished {
		return nil
	}
	for name, current := range s.usages {
		if byteCount := current.payloadBytes.Load(); byteCount > current.loggedBytes {
			unlogged, current.loggedBytes = append(unlogged, Usage{Name: name, Bytes: byteCount - current.loggedBytes}), byteCount
		}
	}
	return unlogged
}

// RecordWatch records a request for the announcements under prefix.
func (s *Session) RecordWatch(prefix string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if prefix = truncateText(prefix); len(s.watched) < maxWatches && !slices.Contains(s.watched, prefix) {
		s.watched = append(s.watched, prefix)
	}
}

// RecordRefusal records why the request of a kind, such as RequestWatch, got nothing.
func (s *Session) RecordRefusal(request, name, reason string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.refusals) == maxRefusals {
		s.refusals = slices.Delete(s.refusals, 0, 1)
	}
	s.refusals = append(s.refusals, Refusal{time.Now().UTC(), request, truncateText(name), truncateText(reason)})
}

func truncateText(text string) string {
	if len(text) <= maxTextBytes {
		return text
	}
	return strings.Clone(text[:maxTextBytes])
}

// VisitUsages calls visit, which must not call the session, for each name that has not overflowed.
func (s *Session) VisitUsages(visit func(Usage)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.visitUsagesLocked(visit)
}

func (s *Session) visitUsagesLocked(visit func(Usage)) {
	if s.isFinished {
		return
	}
	for name, visited := range s.usages {
		visit(Usage{Name: name, Subscriptions: visited.subscriptionCount, Bytes: visited.payloadBytes.Load()})
	}
}

// HasUsageUnder reports whether the session has subscribed to a name under prefix.
func (s *Session) HasUsageUnder(prefix string) (hasUsage bool) {
	s.VisitUsages(func(visited Usage) { hasUsage = hasUsage || v1.HasPrefix(visited.Name, prefix) })
	return hasUsage
}

// FinishSession is BuildReport with only the unlogged bytes of each name. It moves all usage to the archive.
func (s *Session) FinishSession() (report Report, totalBytes uint64) { return s.buildReport(true) }

// BuildReport returns what has not overflowed, with the most bytes first, and the sum of Usage.Bytes since the session began.
func (s *Session) BuildReport() (report Report, totalBytes uint64) { return s.buildReport(false) }

func (s *Session) buildReport(isLast bool) (report Report, totalBytes uint64) {
	s.mutex.Lock()
	report = Report{Watched: slices.Clone(s.watched), Published: slices.Clone(s.published), Refusals: slices.Clone(s.refusals)}
	if isLast {
		report.Subscribed, s.isFinished = s.archiveUsagesLocked(true), true
	}
	totalBytes = s.reportedBytes
	s.visitUsagesLocked(func(visited Usage) {
		report.Subscribed, totalBytes = append(report.Subscribed, visited), totalBytes+visited.Bytes
	})
	s.mutex.Unlock()
	slices.SortFunc(report.Subscribed, func(a, b Usage) int { return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Name, b.Name)) })
	return report, totalBytes
}
