package sim

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// release04Label is the label of a mark with which trace.OldBuild is version 0.4. Without it, that is version 0.3.
const release04Label = "release-0.4"

// selectRelease04 returns a copy of schedule whose old build is version 0.4.
func selectRelease04(schedule Schedule) Schedule {
	marked := cloneTrace(schedule.Trace)
	marked.Events = slices.Insert(marked.Events, 0, trace.Event{Type: trace.Mark, Label: release04Label})
	return Schedule{Seed: schedule.Seed, Trace: normalizeTrace(marked)}
}

func hasRelease03(schedule *trace.Trace) bool {
	return schedule.HasOldBuild() && !hasMark(schedule, release04Label)
}

// drawBuilds makes all relays current, or a random fraction, or all but one, or only one.
func drawBuilds(source random, schedule *trace.Trace) {
	if source.drawBool(0.2) {
		return
	}
	oldFraction, loneRelay := drawElement(source, 0, 0.2, 0.5, 0.5, 0.8, 1), -1
	if oldFraction == 0 || oldFraction == 1 {
		loneRelay = source.IntN(len(schedule.Relays))
	}
	assignBuilds(schedule, func(relay int) trace.Build {
		if source.drawBool(oldFraction) != (relay == loneRelay) {
			return trace.OldBuild
		}
		return trace.NewBuild
	}, func() bool { return source.drawBool(0.4) })
}

// assignBuilds sets each relay's first build, and changes it at each restart for which isChanged returns true.
func assignBuilds(schedule *trace.Trace, getBuild func(relay int) trace.Build, isChanged func() bool) {
	builds := make([]trace.Build, len(schedule.Relays))
	for relay := range schedule.Relays {
		builds[relay] = getBuild(relay)
		schedule.Relays[relay].Build = builds[relay]
	}
	otherBuilds := map[trace.Build]trace.Build{trace.OldBuild: trace.NewBuild, trace.NewBuild: trace.OldBuild}
	for index := range schedule.Events {
		if event := &schedule.Events[index]; event.Type == trace.Start {
			if event.Build = ""; isChanged() {
				builds[event.Relay] = otherBuilds[builds[event.Relay]]
				event.Build = builds[event.Relay]
			}
		}
	}
}
