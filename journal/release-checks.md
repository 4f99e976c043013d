# Installation, stored files and old programs

The question was whether version 0.4 works outside its checkout, and with what the three earlier releases have left on users' disks. No test covered either.
The checks ran on builds of 0.4 from d6998ed6 and ce703b75, on a saturated host. They found no defect.

## Installation

| Source | `relaymesh version` | `lab run demo` | The README's video in Chromium | After a kill of the transit relay |
| --- | --- | --- | --- | --- |
| The archive of `scripts/release`, linux/amd64 | 0.4.0 and the commit | Passed | Plays | Plays over the other relay |
| A clone of a `file://` URL, and `go install` | 0.4.0 | Passed | Plays | Plays over the other relay |

The ring and ffmpeg commands were cut from each copy's README. *Plays* means 8 different pictures in 8 samples of the canvas, 0.7 s apart.
`moq-cli` 0.14.10 was already installed, so its `cargo install` was not repeated. Neither copy ran the test suite.

## Stored files

Each of 0.1, 0.2 and 0.3 was built from its commit and wrote the files, which 0.4 then read.

| File | Result |
| --- | --- |
| The example configuration with all of its keys, and the output of `config check --print` | Each setting keeps its value. |
| CA, relay and client certificates, and an ES256 key and token | Two relays of 0.4 link with them, and serve both kinds of client. 0.4 issues certificates from the old CA. |
| Keys and tokens of ES384, EdDSA, HS256, RS256 and PS512 | `token verify` prints the same, and the old build accepts tokens that 0.4 signs. |
| All built-in scenarios: 38, 49 and 49 | `lab generate` writes the same bytes. |
| The trace of `mixed-ring` | `lab run` passes. |
| The histories and measurements of `mixed-ring` and `demo` | `lab check --json` has each old value, and further fields. |

0.1 failed its own `demo` on that host with 7,493 excess restarts. 0.4 counts the same, and also reports them as false ends, for which 0.1 had no check.

## A program for 0.3

A program in a module of its own used each exported function and method of 0.3's `client` package: a fallback address, a certificate over raw QUIC, a token over WebTransport,
a completed track, an unknown track, and a name outside the grant in each direction. Built against 0.3 and against 0.4, it printed the same at two relays of 0.4.
The one incompatibility is in the changelog: an unkeyed `Frame` literal lacks the new field.

## What stays tested

`TestFilesOfEarlierReleasesKeepTheirContent` reads a stored configuration, scenario, trace and history of each release, and `client/released_api_test.go` compiles against the API of 0.3.
Building the three releases in the test was rejected, because a copy without the history would skip it. Credentials are not stored: they expire, and private keys do not belong in a repository.

## Not checked

The container image has not been built, and the dashboard not rendered: neither the base images nor Grafana were available. [Deployment](../docs/deployment.md#what-was-tested) says what was tested instead.
