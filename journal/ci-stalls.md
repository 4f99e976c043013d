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
