package relay

import (
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/relaymesh/relaymesh/internal/forward"
)

// Without max-cache-mib, media may use half of the memory, up to maxDefaultMediaBytes, and its frames maxDefaultCacheBytes of that.
const (
	maxDefaultMediaBytes = 8 << 30
	maxDefaultCacheBytes = 1 << 30
)

func (r *Relay) newForwarder() *forward.Forwarder {
	f := forward.New(router{r})
	f.MaxMemoryBytes, f.MaxCacheBytes = int64(r.limits.MaxCacheMiB)<<20, math.MaxInt64
	if r.limits.MaxCacheMiB == 0 {
		f.MaxMemoryBytes, f.MaxCacheBytes = maxDefaultMediaBytes, maxDefaultCacheBytes
		for _, readLimit := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
			if limitBytes, err := readLimit(); err == nil {
				f.MaxMemoryBytes = min(f.MaxMemoryBytes, int64(limitBytes/2))
			}
		}
	}
	f.OnRefusal = func(reason, name string) {
		r.logLimited("refused or shed a subscription", "reason", reason, "name", name)
	}
	return f
}
