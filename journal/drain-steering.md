# Where a drain sends its clients

## Problem

GOAWAY had no URI, so a client could choose a relay that was draining too, or had no table yet. All clients got it within 750 ms: 13,000 a second for 10,000 clients.

## What clients do with a URI

| Client | Behavior, from its source |
| --- | --- |
| `moq-cli` 0.14.10 (`moq-tokio`, `connection.rs`) | Another host ends the connection for good, by default. The same host replaces its whole URL, path and token included. An empty URI makes it dial again at once. |
| `@moq/net` | It logs the URI. |
| The Go package of 7e914c8 | It ignores the URI. |

Only sessions with the Go package's own protocol therefore get one. It is `//HOST:PORT`, so the relay needs neither the path nor the token that the client used.

## Options

None was measured under load.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which address? | The setting `public-address` | The certificate's name and the listening port. That is wrong behind a load balancer or NAT, and would send an edge's viewers to its gateways. |
| Which relays? | Peers, and the peers of a relay that takes no clients, within 20 ms of the nearest | Only peers: on two tiers an edge has no other edge among them. Flooding all addresses: only near ones are of use. |
| When? | Evenly spaced. Publishers within half of `drain-timeout`, and viewers over the whole drain: 2,700 a second for 10,000. | Random delays within 750 ms |

The first version chose the destination by a client's index among all clients. A third-party client between the Go clients then made the split 3 to 1, which the test caught.
