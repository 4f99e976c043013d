package announce

import "slices"

// A start whose chain has the excluded hop is dropped, and only its origin is remembered. The
// watcher then costs nothing until a route of that origin moves to a chain without the hop.

func (w *Watcher) excludeOrigin(originID uint64) {
	origins := w.announcer.excludedOrigins[w]
	if origins == nil {
		origins = map[uint64]struct{}{}
		w.announcer.excludedOrigins[w] = origins
	}
	origins[originID] = struct{}{}
}

// rescanAfterReroutes runs at each tick.
func (a *Announcer) rescanAfterReroutes() {
	if len(a.excludedOrigins) == 0 {
		return
	}
	for originID, chain := range a.table.IterateReroutes(a.clock.PreviousTickAt) {
		for w, origins := range a.excludedOrigins {
			if _, isExcluded := origins[originID]; isExcluded && !slices.Contains(chain, w.config.ExcludeHop) {
				delete(a.excludedOrigins, w)
				w.requestScan()
			}
		}
	}
}
