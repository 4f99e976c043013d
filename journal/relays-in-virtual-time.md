# Whole relays in virtual time

## Problem

CI refused three of four submissions, for nine different tests in real time. `internal/relay` and `test/faults` had about 340 of them, and ran up to 32 at once.
Any of them fails if the host pauses for 2 s, which ends the Go sessions, and many had limits of 0.1 to 1 s above the nominal value.

## Options

| Option | Outcome |
| --- | --- |
| Retries, skips after a stall, longer limits | Rejected: they hide races, and one such skip was the only evidence for a fix. |
| Port each timed test to `nodetest` or the simulation | Rejected: those lack QUIC, the client loops, `Drain` and the Go package, which are what these tests are about. |
| Fewer tests at once | Kept for the remaining ones. By itself it only makes a failure rarer. |
| The unchanged relay and clients in `testing/synctest`, on a UDP network in memory | Chosen. |

The relay already accepted any `net.PacketConn` for peers. It needed three more seams: `Options.ClientSockets`, `clientquic.OpenSocket`, and `cpuload`, which reports no load in a bubble.
The last one matters because the CPU time of the process against a virtual clock would refuse handshakes at random.

## Results

187 tests of `internal/relay` and 31 of `test/faults` moved, with their workloads and limits. Repeated 20 and 30 times on a host with a load of about 30, none failed.
`TestDrainAndRestartWithManyClientsCauseNoGap` had needed the tag `load`, and now runs in CI; it ran only twice then. Most tests take under 0.2 s.
With a restart of 2 s, exactly the four tests of [the drain's renewals](bugs/default-drain-stops-renewals.md) failed before that fix.

`go test ./test/faults -processes` runs the moved tests of that package on real processes.

## What went wrong on the way

- A bubble's clock stands still while any goroutine waits for a mutex or a real socket. Two tests slept under a scripted peer's mutex, which is now a channel, and the MoQT test client opened a real socket.
- Timers of one instant fire in random order, so a delay of `time.AfterFunc` would reorder a burst. Each packet gets a nanosecond of its own.
- The race runtime has crashed in the timers of a bubble on several processors, so such a build runs bubbles on one (`bubble.RunTest`).

## What stays in real time

Tests of commands, other builds, WebSocket, DNS, reloads by signal, pauses and memory limits, and the lab. Virtual time also omits the system's sockets, and any effect of CPU time.
Tests in virtual time keep cores busy, so they are not parallel, and run before those in real time. Of these, `test/faults` runs one per four cores, with four processors per relay, and `test/mesh` one lab per five.
The 132 mixes with an older release, and the tests that starve a relay, run beside no other test. Each relay has a loopback address of its own.

## Runs and their failures

The packages in real time ran four times, on four successive commits, three packages at once on four cores of a busy host. None of their tests failed. `interop/js` passed twice, and `.ci/run` once, in 27 minutes on 32 cores.
Of those, 3 repeated the simulations after a miss of Go's cache, and about 3 ran the relay's virtual tests on one core under the race detector. The first are now excluded, and the second run beside the simulations.
The ten runs in a row on an idle machine that were asked for have not been made. The tests in virtual time of `internal/relay` and `test/faults` ran about 100,000 times in all, each as often as fitted into the same time.

| Failure | Cause | Outcome |
| --- | --- | --- |
| `TestAbortedTakeoverOfALargeTableDoesNotReappear`, 3 of 4 batches of five | A real reappearance, after takeovers had got their gate | Fixed in the relay. The stricter test then passed 150 of 150. |
| `TestEachRuleIsNeeded/confirmation` | New code confirmed names although the rule was switched off, so the search went on to an unrelated late start through 0.3 (`general` 19716). | The switch covers that code. The late start is open. |
| `TestSlowStandbys` and `TestTargetedFamilies`, only with the tag `release` | Three changes of the core, found by bisection | Fixed or undone. `short-cut` 2849 and 3288 fail with 5 to 8% of their run seeds on any build, so any change of a link to 0.3 can flip them. |
| `TestInteractions` | Scripts that had not been regenerated | Regenerated |
| `moves` 356, in a first version of the mix with 0.4 | A false end that 0.4 has by itself | That mix runs the 200 seeds that the test of this build ran. |
| `TestWatchSeesNoRestartWhenAStandbyReturnsToItsRelay`, in a fifth run of the packages, whose tests in real time passed | A regression of `Watch`: about 3,970 of 4,100 repetitions failed at 226f9630. | None of about 4,100 failed at eba38515. |

## Repetitions after ae594eb2

CI had refused another submission for one test. So each test outside `internal/transport/peerquic` ran in processes of its own, about 730,000 times in all, on successive commits from ae594eb2 to ed80c757.
Cheap tests, new tests and expected failures ran more often. Tests in real time ran up to 79 at once on 10 cores.

| Tests | Runs | Median per test |
| --- | --- | --- |
| `internal/relay`, virtual and real time | 100,000 and 10,000 | 276 and 236 |
| `test/faults`, virtual and real time | 19,000 each | 140 and 143 |
| `client`, virtual time | 45,000 | 362 |
| `test/operator`, `test/sessions`, `test/fleet` | 13,600, 230, 24 | 222, 55, 24 |
| With the race detector | 29,000 | 13 |
| `test/mesh`, `interop/js`, the mixes with older releases | 2 each | |

| Failure | Cause | Outcome |
| --- | --- | --- |
| `TestSecondSetupClosesAWebSocketSession`, 2 of 154 | The test required that its FIN precede the relay's refusal of the group. | It ignores the result of that write, and asserts the cause of the close as before. 382 of 382 passed. |
| `TestShutdownDuringAnOutageOfTheOriginDeliversTheLastFrames/killed`, 1 of 25 | SIGSTOP is asynchronous. In a copy of the test, `Shutdown` succeeded in 209 of 1,200 runs before the outage was over, because the origin had still acknowledged the frames. In 15 it had not forwarded them, so the kill destroyed their only copy. | The test waits until the process has stopped. None of 1,200 runs failed, or had an early `Shutdown`. |
| `TestDeployCommandIsKilledAtItsTimeout`, 1 of 81 | A defect of the product | [Fixed](bugs/timeout-before-a-deploy-command-starts.md) |

The first guess for the second failure was a race with the edge's lease. 1,627 runs in virtual time with random restart times had no failure, and the times of `Shutdown` in real time then showed the cause.
Other failures were the method's: two test processes chose one loopback address, and one run of the mixes, two at a time, exceeded the repetition's own timeout. CI runs one such process at a time.

A passing run says little about a rare failure, so a patched assertion library also logged each ordered comparison and each wait with its limit, for most runs outside `internal/core` and the simulations.
The values that vary near a limit are bounded by construction, or are ties within one instant, with two exceptions in real time: an end after a crash takes up to 4.46 s of 5 s, and the longest drain up to 4.78 s of 4.85 s, in the best of five attempts.

No `ExpectFailure` passed unexpectedly. The simulations were not repeated, because they are deterministic: about 170 schedules of `internal/sim` had equal logs in two runs, and 300 of each `TestSchedules` test of `mediasim` equal counts.
These counts cannot exclude a rate of 1% for a slow test, and the ten runs in a row have still not been made.

## The failure in `internal/transport/peerquic`

That refusal was of this package's tests from A to M, under the race detector on four processors. The output that named the test had been cut off, so `.ci/run` now repeats each failed step's last lines at its end.
Sixteen runs of that step passed, and so did 3,800 runs of its single tests. **The failure was thus not identified.** Three ways to fail were found, and all are removed:

| Way | Evidence | Change |
| --- | --- | --- |
| The race runtime crashes if two processors run timers of one bubble at once. | A patched runtime counted 15 such overlaps in 30 runs of the package, without the race detector. No crash occurred here. | All bubbles of a race build use one processor. A linter rule keeps that so. |
| `TestMediaKeepsItsRateWithExtremeJitter` fails if its known issue does not show. | It delivered 69 to 85% in the 16 runs, against a limit of 90%. On one processor it delivered 72 to 79% in 154 runs. | Simulated links use one processor, and this expected failure is intermittent. It still reports the violation, but no longer fails a pass. |
| `TestDialPassesADeadFiveTupleAndReleasesItsPort` loses its port to another process. | 1 of 360 runs in 30 processes | [Fixed in the product](bugs/probed-port-is-taken.md); then 0 of 360 |

The first guess was `TestAnnouncementIsTimelyAfterExtremeRateDecrease`, whose result was the same in all 16 runs. After the changes, the whole package passed 60 runs, and 6 under the race detector.
