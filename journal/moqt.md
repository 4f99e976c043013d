# IETF MoQT

The problem: clients of the IETF protocol could not connect. [The manual](../docs/moqt.md) has the result. This entry has the decisions.

## How a publisher renews its lease and confirms a name

The lease needs nothing new. The relay's QUIC pings are answered by any client's transport.

A ping passes no gate, because its answer can overtake an end that waits in the client or for a retransmission. MoQT has no message that asks
whether a namespace is still published. The options:

| Option | Result |
| --- | --- |
| Pings alone | A name that was withdrawn during an outage reappears. |
| A listing, as for moq-lite: SUBSCRIBE_NAMESPACE for the waiting names | Cloudflare's `moq-transport` refuses that request as a publisher, so its names would never start. No client lists a name that has only a PUBLISH. |
| TRACK_STATUS or SUBSCRIBE for a reserved track of each name | `moq-transport` queues it for the application, which need not answer. It also costs a stream per name. |
| REQUEST_UPDATE on the name's own stream, which would be ordered after its end | Only the sender of a request may send one. |
| **An echo: any request that every implementation answers by itself** | Chosen |

A name ends with the reset or FIN of its own stream. That waits for no flow control and for no other stream's data. Once the client's implementation
has answered a request that was sent after the gate, it has handed all earlier ends to its transport, and only a lost packet can still hold one.
The relay therefore waits for three more answered round trips, by which the client has detected the loss and retransmitted.

The request is SUBSCRIBE_NAMESPACE for the reserved `.session`. Any byte, FIN or reset is its answer. One echo confirms all names of a session, so it
uses the core's existing echo and adds no rule there. What remains: a client that answers on one thread while another sits on an end, and an end that is lost
several times in a row. The name then starts, and ends when that arrives.

Without the echo, `TestMoQTNamesThatEndInAnOutageDoNotReappear` fails in 8 of 8 runs. Without the three round trips it passes: its client retransmits the end before it answers, and no test loses that packet again.

Two consequences were found with the public suites:

- A gate takes over 100 ms, which is longer than the whole track of `publish-track-subscribe`. The answer to a PUBLISH therefore waits until its name is announced.
  Answering at once also gave 3 of 25 viewers the previous publisher's track.
- A viewer that subscribes right after its publisher's REQUEST_OK got DOES_NOT_EXIST. Requests now wait for a publication that is at its gate.

## Objects in the log

The log's indices are dense, and a viewer passes a group in their order. Object IDs may have gaps, and subgroups arrive in any order.

| Option | Result |
| --- | --- |
| The ID is the index, with empty records for gaps | A gap is only known at the end of its group. Until then, one subgroup would wait for another. |
| One log per subgroup | A FETCH and a moq-lite viewer would have to merge an unknown number of logs. |
| **The index is the order of arrival, and the ID is metadata** | Chosen. Neither the log nor the wire between relays changes. A FETCH sorts what it has collected, hence its size limit. |

A subgroup ID has 64 bits, and the wire between relays first took only 62, so one such object closed the links on its route. The random test had drawn small IDs only.

The price is that a group with several subgroups cannot be fetched again under the same indices.

## What clients do

- **The upstream SUBSCRIBE has no filter.** With the Next Object filter, object 0 of group 0 was lost, since `moq-transport` refuses the joining FETCH that would supply it.
  Without a filter it sends the newest group. The log takes each ID once, so a publisher may do both.
- The FIN of a control stream is tolerated, and the FIN of a SUBSCRIBE cancels nothing.
- A publisher that closes its session right after PUBLISH_DONE loses its unsent streams. That failed `moq-test-subgroup-per-object` once; 25 further runs passed.
- `multi-publisher-retention` passes, but a takeover is an end and a start here, so a stricter version of it would fail.

## Ends

A PUBLISH first kept its name until its last stream had arrived, so an echo could have confirmed a name that had been ended. The name now ends at once.
That exposed a loss for any name whose end overtakes its objects: a viewer then asks for the log's head, and the origin answered with what had arrived so far.
It now answers with the end of the log, as the adapter of moq-lite does.

## Moves

The first attempt started the new origin's log at SUBSCRIBE_OK. Its head was then behind the viewer's, which means a restart, and the subscription failed.
The origin now holds the records until the previous group arrives, and answers with the head after them.

## Cost

The target was 1.2 times the CPU time of moq-lite-04. [Viewers and watchers](../docs/moqt.md#cost) meet it, at 1.03 to 1.12: they use the same flows, and the same shared encoding of each end.
Publishers miss it at their origin, at 1.3 for a single name and 5.6 to 6.4 in a storm.

The storm's profile is flat. Receiving, sending and garbage collection alone take about 8 µs per change, against a budget of 3.4 µs, because each name opens a stream, gets
a REQUEST_OK and ends with resets in both directions. Reading requests on the event loop instead of a goroutine could save part of the rest; it was not tried, since it needs
a second path through the admission of requests. Names as NAMESPACE messages on one stream would reach the target, but only the `moq-net` family offers that, and it also speaks moq-lite.

## Not built

- **SUBSCRIBE_TRACKS** needs track names in announcements, or a track list per name as a log of its own that each edge reads. Only the second leaves the announcement layer alone.
- **Several publishers of one namespace, each with other tracks,** contradict one publication per name.
- Priority updates and NEW_GROUP_REQUEST to the publisher, range filters, and token aliases.

## Two bugs that stay open

**An echo that overtakes an end** (`TestMoQTEchoThatOvertakesAnEndStartsNoName`). In one history, a standby's application has ended its name, and the thread that resets the
stream is blocked for T while another answers requests. In the other, it publishes for T longer. The relay gets the same bytes until T, for any request that it can send,
because MoQT orders no answer after the end of another stream. The second history needs a start within 3 s, and the first none, for every T.
Preferring "no reappearance" would mean that no MoQT name ever starts after a gate. A further wait would only move T.
A model reviewer did not accept this as a proof: no reappearance ranks above a timely start, and a listing or TRACK_STATUS could help a client that answers from its application's state.

**A group below the log's first** (`TestMoQTGroupBelowTheFirstIsDelivered`). A viewer requests a log from its start on. Nothing was built, for these reasons:

| Option | Why not |
| --- | --- |
| Viewers also request all earlier positions | The origin takes that for a FETCH of the whole track. A request for only new records is a new message on every hop. |
| A new log from the lower group | It cuts the open groups, and a viewer's relay takes it for a restart. |
| The object goes into the newest group, with its true group as metadata | Version 0.4 and moq-lite would pass it under the wrong group. |
