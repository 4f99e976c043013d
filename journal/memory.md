# A relay's resident memory

## Problem

The target is a median RSS of 24 MiB at 40,000 names. In `production` it is 31 to 34 MiB. The figures below are medians of
relays on a 32-core virtual machine, 7.5 s after the first storm, when the buffers of bulk transfers have been released.

| Part | MiB | Shared between relays |
| --- | --- | --- |
| The binary: code, and read-only tables (mostly Go's function table) | 16.9 | Yes |
| libc, in a build with cgo | 1.5 | Yes |
| Live heap: records 3.1, names 1.9, indexes and chains 1.1, the parsed command line 0.3, connections and buffers 1.4 | 7.8 | No |
| Partly filled spans, and stacks | about 2.5 | No |
| The runtime's own tables, and data segments | about 2.8 | No |

So one more relay on a machine costs 13 MiB. Nearly all of the binary is resident because the kernel maps at least 64 KiB
around each page that is touched. Under churn, garbage adds 1 MiB every 15 s until the next collection, at half the live heap.

## The bound

`go run ./bench/bound --quic --table-bytes 5400000` runs 600 processes with the two QUIC libraries, the same links, and the bytes of
the records, names and name index, but no routing, admin server or lab. Their median RSS was 21.9 MiB in each of three runs.
With only the peers' QUIC library it was 19.0 MiB.

The bound leaves 2 MiB for all of the relay's own code and state. It does not exclude the target, but no option below that
saves memory comes near it.

## Options

| Option | RSS, MiB | Private, MiB | Outcome |
| --- | --- | --- | --- |
| As built by `go build` | 31.5 | 13.0 | |
| `CGO_ENABLED=0` | 29.6 | 12.5 | Releases are built so |
| The same, with only the `relay` command | 27.7 | 13.0 | Not kept: a second binary, and still a miss |
| `GOGC=25` | 30.2 | 11.9 | Not kept: 4% more CPU time during a bulk transfer |
| `GOGC=100` | 31.1 | 12.8 | 0.5 MiB more during a bulk transfer |
| No heap profiling | 31.3 | 12.9 | Too little |
| Unmapping the binary's pages (`MADV_DONTNEED`) after each release | 22.3 | 13.3 | Not kept, see below |

Unmapping meets the target, and shows that a running relay uses at most 9 MiB of its 18 MiB of file pages. But the pages stay in
the page cache, where the kernel could reclaim them anyway. It changes the figure and frees nothing.

The linker cannot drop unused exported methods, since `kong` and `text/template` find methods by reflection. Package
initialization allocates under 0.3 MiB.
