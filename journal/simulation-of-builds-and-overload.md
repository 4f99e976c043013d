# Simulating two builds and overload

## The problem

The release passed a million simulated schedules and still collapsed under load, because work took no virtual time. The simulation
also ran one core only, so its "v1 relay" was the new code speaking v1, which no upgrade meets. Its dial rules were an outdated copy.

## Two builds

Each process is behind the interface `core`. `scripts/extract-release-core` takes the release's core from git history, and the tag
`release` adds it. A committed copy was rejected: 5,000 lines that nobody may change. Three placeholder files are committed, because
`go mod tidy` reads files of every tag and needs the packages to exist.

Mixed schedules found a defect that no others did. A release peer pushes a chain's proofs for ever if it is probed after its last
claim has left, and the new core kept a route for them (37 of 6,000 schedules).

The release ends a broadcast after 2.5 s without a route, which the checker calls a false end (2 of 6,000 schedules with the release
alone). That cannot change, so those at release relays are counted and are no failure.

## The CPU model

A round costs 2 µs, 5 µs per packet, 75 ns per announce byte read and 20 ns per other byte. These are estimates, not measurements.
Busy processes share the cores equally. Passes over the table cost nothing, which favours the release.

| Calibration of `overload` | Schedules that failed: release | New core |
| --- | --- | --- |
| Names of 27 bytes at 300 ns per byte, about 0.004 cores per relay | 14 of 16 | 12 of 12 |
| Names of 200 bytes at 75 ns per byte, 0.01 to 0.03 cores per relay | 12 of 12 | 1 of 48 |

The first calibration was a wrong guess. It let one name stand for ten, but the core's quantum of 32 KiB did not shrink with it, so one
round of a gateway took over a second, some 50 times as long as on the most loaded real host. Its links were suspended, each suspension
repeated names on v1 links, and that never ended. This is a real limit of the core: a round is bounded in bytes, not in time, and a
relay must get the CPU time for one round well within the acknowledgement timeout.

With the second, the release has stale names in 6 schedules and false ends in 3, and has not recovered in the other 3. The new core's
one failure (seed 31) breaks no promise: with 0.01 cores, routes were still moving back to a restarted gateway 18 s later.

## Slow publishers

A tenth of the general schedules have publishers with round trips of up to 740 ms. The family `slow-standby` does not: with them, 1 of 2,000
mixed schedules has the extra restart of three publications. A path of 700 ms, such a publisher and one loss delay the standby's proof beyond its 2.5 s.
