package relay

import (
	"math"

	"github.com/relaymesh/relaymesh/internal/forward"
	"github.com/relaymesh/relaymesh/internal/memoryguard"
)

// Without max-cache-mib, media may use half of the memory, up to maxDefaultMediaBytes, and its frames maxDefaultCacheBytes of that.
const (
	maxDefaultMediaBytes = 8 << 30
	maxDefaultCacheBytes = 1 << 30
)

// getMemoryLimit returns the bytes that the process may use.
func (r *Relay) getMemoryLimit() int64 {
	if r.limits.MaxMemoryMiB > 0 {
		return int64(r.limits.MaxMemoryMiB) << 20
	}
	return memoryguard.ReadLimit()
}

func (r *Relay) newForwarder() *forward.Forwarder {
	f := forward.New(router{r})
	f.MaxMemoryBytes, f.MaxCacheBytes = int64(r.limits.MaxCacheMiB)<<20, math.MaxInt64
	if r.limits.MaxCacheMiB == 0 {
		f.MaxMemoryBytes, f.MaxCacheBytes = min(maxDefaultMediaBytes, r.getMemoryLimit()/2), maxDefaultCacheBytes
	}
	f.OnRefusal = func(reason, name string) {
		r.logLimited("refused or shed a subscription", "reason", reason, "name", name)
	}
	return f
}
