package sim

import (
	"fmt"
	"testing"
)

// Each schedule here broke an earlier wording of the routing rules.

func TestProbeLostInRestartedRelayIsRepeated(t *testing.T) {
	for _, killTime := range []int{2300, 2400, 2500, 2600} {
		runInEachMix(t, func(mix versionMix) Schedule {
			return newScript("O-A:60 A-B:60 B-C B-D C-D", mix).publish(0, "O", "x").
				cut(1000, "B", "C").kill(killTime, "A").start(killTime+2300, "A").build(12000)
		}, func(o outcome) { o.requireTransitions("x", 1, 3, "C") })
	}
}

func TestTakeoverInRingWithOneWayCut(t *testing.T) {
	runInEachMix(t, func(mix versionMix) Schedule {
		return newScript("A-B B-C C-D D-A", mix).publish(0, "A", "x").cutOneWay(1000, "B", "A").
			publish(1500, "C", "x").unpublish(2000, "C", "x").build(12000)
	}, func(o outcome) { o.requireTransitions("x", 1, 5) })
}

func TestOldAnswerDoesNotResumeLink(t *testing.T) {
	runInEachMix(t, func(mix versionMix) Schedule {
		return newScript("A-B B-C", mix).publish(4300, "A", "x").unpublish(8300, "A", "x").
			pause(3800, "C").resume(6300, "C").cutOneWay(5600, "B", "C").heal(19000, "B", "C").build(25000)
	}, func(o outcome) { o.requireTransitions("x", 0, 2, "C") })
}

func TestHeartbeatsDoNotHideStalledStream(t *testing.T) {
	for _, faultType := range []faultType{stallAnnounce, stallControl, blockAnnounce} {
		runInEachMix(t, func(mix versionMix) Schedule {
			return newScript("A-B B-C", mix).publish(0, "A", "x").
				addFault(1000, faultType, "A", "B").unpublish(1100, "A", "x").build(20000)
		}, func(o outcome) { o.requireTransitions("x", 2, 2) })
	}
}

// The first tick after the pause precedes the credit that has arrived during it.
func TestRelayThatResumesAfterALongBlockOfItsAnnounceStreamLinksAgain(t *testing.T) {
	runInEachMix(t, func(mix versionMix) Schedule {
		return newScript("A-B", mix).addFault(500, blockAnnounce, "A", "B").publish(600, "A", "x").publish(900, "A", "y").publish(1200, "A", "z").
			pause(1800, "A").addFault(34000, unstall, "A", "B").resume(34000, "A").build(45000)
	}, func(o outcome) { o.requireTransitions("z", 1, 1, "B") })
}

func TestRestartedRelayDoesNotShowBroadcastOfKilledOrigin(t *testing.T) {
	runInEachMix(t, func(mix versionMix) Schedule {
		return newScript("A-B B-C", mix).publish(0, "A", "x").kill(2000, "A").kill(2200, "C").start(2300, "C").build(10000)
	}, func(o outcome) { o.requireTransitions("x", 1, 1, "C") })
}

func TestPublisherTimeoutAndLinkTimeoutDoNotAddUp(t *testing.T) {
	for _, killTime := range []int{3000, 3200, 3400} {
		runInEachMix(t, func(mix versionMix) Schedule {
			return newScript("A-B:150 B-C:150 C-D:150", mix).publish(0, "A", "x").silence(2000, "A", "x").kill(killTime, "A").build(10000)
		}, func(o outcome) { o.requireTransitions("x", 2, 2, "B", "C", "D") })
	}
}

func TestBriefSecondPublisher(t *testing.T) {
	runInEachMix(t, func(mix versionMix) Schedule {
		return newScript("A-B:90 B-C:30 C-A:150", mix).publish(0, "A", "x").addFault(1900, blockAnnounce, "B", "C").
			publish(2000, "B", "x").unpublish(2108, "B", "x").unpublish(2120, "A", "x").addFault(2150, unstall, "B", "C").build(9000)
	}, func(o outcome) { o.requireTransitions("x", 2, 6) })
}

func TestNewerOriginDiesWhileRelayIsPaused(t *testing.T) {
	for _, resumeTime := range []int{4000, 6000, 9000} {
		runInEachMix(t, func(mix versionMix) Schedule {
			return newScript("A-B B-C C-D D-A B-D", mix).publish(0, "A", "x").publish(1000, "C", "x").
				pause(2500, "B").kill(3000, "C").resume(resumeTime, "B").unpublish(7000, "A", "x").build(16000)
		}, nil)
	}
}

func TestCascadeOfSilentFailures(t *testing.T) {
	runInEachMix(t, func(mix versionMix) Schedule {
		s := newScript(formatLine(7, 50), mix).publish(0, "r0", "x")
		for index := range 4 {
			s.kill(2000+1000*index, fmt.Sprintf("r%d", index))
		}
		return s.build(12000)
	}, func(o outcome) { o.requireTransitions("x", 2, 2, "r4", "r5", "r6") })
}

func TestStalledRelayDiscardsBufferedLiveness(t *testing.T) {
	runInEachMix(t, func(mix versionMix) Schedule {
		return newScript("A-B B-C", mix).publish(0, "A", "x").pause(1000, "B").kill(1500, "A").resume(9000, "B").build(16000)
	}, func(o outcome) { o.requireTransitions("x", 2, 2, "B", "C") })
}

// The newest of three publishers leaves, and subscribers see one restart although both standbys are offered.
func TestTwoStandbysCauseOneRestart(t *testing.T) {
	for name, leave := range map[string]func(s script) script{
		"clean":  func(s script) script { return s.unpublish(15000, "C", "x") },
		"silent": func(s script) script { return s.silence(15000, "C", "x") },
		"killed": func(s script) script { return s.kill(15000, "C") },
	} {
		t.Run(name, func(t *testing.T) {
			runInEachMix(t, func(mix versionMix) Schedule {
				return leave(newScript("A-D:5 D-C:10 C-E:170 E-B:170", mix).
					publish(0, "A", "x").publish(2000, "B", "x").publish(4000, "C", "x")).build(24000)
			}, func(o outcome) { o.requireRestartsAfter(14000, 1, "A", "D", "E", "B") })
		})
	}
}

// The route to the newer of two publishers fails, and its alternative is long.
func TestSlowRerouteWithStandbyCausesAtMostOneRestart(t *testing.T) {
	runInEachMix(t, func(mix versionMix) Schedule {
		return newScript("A-B:5 B-r0:5 "+formatLine(7, 165)+"r6-B:165", mix).
			publish(0, "A", "x").publish(3000, "r0", "x").cut(14000, "B", "r0").build(24000)
	}, func(o outcome) { o.requireRestartsAfter(13000, 1) })
}

func TestNewerPublicationAtHopLimitDoesNotHideOlderOne(t *testing.T) {
	runInEachMix(t, func(mix versionMix) Schedule {
		return newScript(formatLine(20, 10), mix).publish(0, "r10", "x").publish(2000, "r0", "x").build(10000)
	}, func(o outcome) { o.requireTransitions("x", 1, 1, "r17", "r18", "r19") })
}

func TestRerouteOverLongPathsCausesNoRestart(t *testing.T) {
	runInEachMix(t, func(mix versionMix) Schedule {
		return newScript(formatLine(7, 130)+"r6-r0:130", mix).publish(0, "r0", "x").cut(3000, "r0", "r1").build(12000)
	}, func(o outcome) { o.requireTransitions("x", 1, 1) })
}

// The chain's last proof is about to expire when the second publication starts.
func TestStartOnIdleChainCausesNoRestart(t *testing.T) {
	for startTime := 5500; startTime <= 6500; startTime += 100 {
		runInEachMix(t, func(mix versionMix) Schedule {
			return newScript("A-B:30 B-C:90", mix).publish(0, "A", "y").unpublish(2000, "A", "y").publish(startTime, "A", "x").build(9000)
		}, func(o outcome) { o.requireTransitions("x", 1, 1) })
	}
}

// The end of the replaced publication reaches C over the stalled link, long before its successor.
func TestReplacementBesideStandbyCausesOneRestart(t *testing.T) {
	runInEachMix(t, func(mix versionMix) Schedule {
		return newScript("A-B:140 B-C:140 A-C:5", mix).publish(0, "C", "x").addFault(1000, stallControl, "C", "A").
			publish(6000, "A", "x").publish(16000, "A", "x").build(24000)
	}, func(o outcome) { o.requireRestartsAfter(15000, 1) })
}

func TestResumedStandbyOriginCausesOneRestart(t *testing.T) {
	runInEachMix(t, func(mix versionMix) Schedule {
		return newScript("A-B:100", mix).publish(0, "A", "x").publish(2000, "B", "x").pause(6000, "A").resume(14500, "A").build(22000)
	}, func(o outcome) { o.requireRestartsAfter(14000, 1) })
}

// B goes on writing proofs during the cut. They arrive when it heals, by which time B is no path.
func TestProofsWrittenDuringCutRenewNoLease(t *testing.T) {
	for drainTime := 4900; drainTime <= 5200; drainTime += 100 {
		runScript(t, newScript("A-B:2 B-C:2", alternating).publish(0, "A", "x").
			cutOneWay(4120, "B", "C").stop(drainTime, "B").heal(drainTime+20, "B", "C").build(12000), nil)
	}
}

// B cannot notice the cut while it is paused, and A's proofs keep arriving.
func TestOneDirectionRenewsNoLease(t *testing.T) {
	runInEachMix(t, func(mix versionMix) Schedule {
		return newScript("A-B", mix).publish(0, "A", "x").cutOneWay(2000, "B", "A").pause(3000, "B").resume(4700, "B").build(12000)
	}, func(o outcome) { o.requireTransitions("x", 2, 2, "B") })
}

// B reports overload when it resumes, and then fails. That report must not keep D from requesting the route through C.
func TestOverloadReportOfSilentPeerDelaysNoStart(t *testing.T) {
	for _, pauseTime := range []int{2950, 3050, 3300, 3900} {
		runScript(t, newScript("A-B:10 B-D:10 A-C:40 C-D:40", allV2).publish(0, "A", "y").
			pause(2000, "B").resume(2900, "B").pause(pauseTime, "B").publish(pauseTime+20, "A", "x").build(9000),
			func(o outcome) { o.requireTransitions("x", 1, 1, "C", "D") })
	}
}

// The restarted r1 has no log of the changes that the others have missed, so each needs a snapshot, which only a parent sends at once.
func TestStampThatAwaitsItsVersionAllowsANewParent(t *testing.T) {
	runScript(t, newScript(formatLine(12, 30), allV2).publish(0, "r0", "x").publish(0, "r0", "y").
		pause(1500, "r0").kill(2000, "r1").start(6000, "r1").resume(6000, "r0").silence(6000, "r0", "y").build(14000), nil)
}
