# Stalls of the relay's tests

Two runs of `.ci/run` failed in `internal/relay` with different tests each time. The logs showed that the whole test process had stood still for up to 8 s.

## Wrong guesses

- The host pauses the machine. It does not: other processes kept running.
- The race tests that ran beside them took the cores. The package also failed alone on an idle machine, with 7 and 10 tests in two runs.

## Cause

The package used 29 s of user time and 612 s of system time. In `perf`, 93% of the samples were page faults, mostly spinning on a page table lock whose holder waited for
a TLB shootdown. The tests start about a hundred relays at once, and each allocated buffers for 32 client sockets. A first write to a page that was only read copies the zero page and
interrupts every processor that runs a thread of the process, and a virtual machine delivers those interrupts slowly.

| `GOMAXPROCS` | Wall time | System time | Failed tests |
| --- | --- | --- | --- |
| 32 | 60 and 64 s | 612 and 594 s | 7 and 10 |
| 4 | 26 and 26 s | 9 and 9 s | None |

## Decision

The package's `TestMain` limits `GOMAXPROCS` to 4. As many tests run at once as before, with the same timeouts and workloads. `test/faults` and `test/sessions` still run relays on all processors.
`.ci/run` also runs the tests in virtual time before the others, instead of beside them. Rerunning failed tests was rejected, because that hides real races.

## Tests that delay each other

A later run of `.ci/run` failed in two tests of `test/faults`, both by defects that [rollout.md](rollout.md) and [frames-on-a-busy-host.md](frames-on-a-busy-host.md) describe. To find the next ones first, the real-time packages ran in loops, and also with their process group paused for 60 to 300 ms at random.

| Find | Fix |
| --- | --- |
| A timer in the process of `internal/relay` was up to 0.4 s late, and 1.3 s with the race detector, while a CPU-bound test ran beside others. A name ended once. | Nine such tests are serial. |
| A scripted origin could report its table before the test silenced it. | It is silent from its first round. |
| Two dials did not always overlap, so the rule for simultaneous dials did not apply. | The test checks each attempt, and requires that one of three overlaps. |
| `TestFleet`: a relay listed a departed peer as down, from a crash on an earlier session in the other direction. | A defect of the relay. The departure removes that entry. |

Not fixed: with pauses of 250 ms, 4 of 24 runs of the scenario `republish` fail with `name_reappearance`. In the one that was traced, the pause made a publication replace another in one step, 7 ms before its own end.
That is condition 3, which the lab's checker does not excuse. With pauses of 0.9 s, about three of the relay's tests fail in each run.
