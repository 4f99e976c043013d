package lite

import "github.com/relaymesh/relaymesh/internal/core/timing"

// retainedViewer keeps the upstream subscription of a cancelled downstream. moq-relay replaces its subscription when an announcement
// is repeated. A new one upstream would delay groups, which it then skips for its viewers with a low maximum latency.
type retainedViewer struct{ release func() }

// retainViewer calls closeViewer after pauseDuration, or at an earlier change of the route or end of the session.
func (s *Session) retainViewer(broadcast string, closeViewer func()) {
	v := &retainedViewer{}
	number, timer := s.addTransfer(broadcast, v), s.host.NewTimer(func() { v.release() })
	v.release = func() {
		timer.SetDeadline(timing.Infinity)
		s.removeTransfer(broadcast, number)
		closeViewer()
	}
	timer.SetDeadline(s.host.GetTime() + pauseDuration)
}

func (v *retainedViewer) handleRouteChange()    { v.release() }
func (v *retainedViewer) handleSessionEnd(bool) { v.release() }
