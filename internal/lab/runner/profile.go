//go:build linux

package runner

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/relaymesh/relaymesh/internal/admin"
)

// saveProfiles saves a relay's CPU profile of the run's whole seconds, then its heap and goroutine profiles.
func (r *run) saveProfiles(profiled *relay) {
	for _, profile := range []struct{ kind, query string }{
		{"cpu", fmt.Sprintf("profile?seconds=%d", max(int(r.plan.GetDuration().Seconds()), 1))}, {"heap", "heap?gc=1"}, {"goroutine", "goroutine"},
	} {
		ctx, cancel := context.WithTimeout(r.ctx, r.timeZero+r.plan.GetDuration()+drainTimeout-getTime())
		path := filepath.Join(r.options.OutputDirectory, profiled.spec.Name+"."+profile.kind+".pprof")
		err := admin.Client{Address: profiled.spec.AdminAddress.String()}.SaveProfile(ctx, profile.query, path)
		cancel()
		if err != nil {
			r.progress.printLine("no %s profile of relay %s: %v", profile.kind, profiled.spec.Name, err)
		}
	}
}
