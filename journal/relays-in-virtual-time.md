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
- The race runtime has crashed in the timers of a bubble on several processors, so such a build runs bubbles on one.

## What stays in real time

Tests of commands, other builds, WebSocket, DNS, reloads by signal, pauses and memory limits, and the lab. Virtual time also omits the system's sockets, and any effect of CPU time.
Tests in virtual time keep cores busy, so they are not parallel, and run before those in real time. Of these, `test/faults` runs one per four cores, with four processors per relay, and `test/mesh` one lab per five.
The 132 mixes with an older release, and the tests that starve a relay, run beside no other test. Each relay has a loopback address of its own.
