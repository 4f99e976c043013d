# How links come up

All figures are from three cores of a shared 32-core virtual machine. Other work on the remaining cores changed the same build's time by a factor of two.

## A dense mesh did not come up

`production --family dense` (600 relays, 19,800 links, 32 cores) had no links after 30 s. The small reproduction has the same number of relays and of
links per core: 60 fully meshed relays on 3 cores, with the lab. A harsher one has 120 relays with 60 links each.

**Cause.** It was a congestion collapse. Beside one long handshake, each dialer began a short one every 0.7 s, and cancelled it whatever its progress. Once an answer
took longer than that, every key exchange was wasted and the next was already queued. In the harsher case 780 of 7,200 link ends came up in 30 s, with X25519 at the top of the profile.

| Change | Gain |
| --- | --- |
| One handshake per address, while only the name is resolved again; the listener serves the dialer that it heard last, and waits 30 s for its last flight | Harsher case: 5,207 to 6,874 ends linked within 30 s, not 780. These three were not measured apart. |
| A busy relay drops one of two crossing dials, by the order of their connection IDs | Harsher case: sessions closed as duplicates fell from 450 to 781, to 11 to 67. |
| Both, on the full mesh of 60; seconds until all links are up, alternating | 19.8, 21.2, 13.8 before; 7.8, 7.5, 7.5 after. In a quieter minute: 23.4 and 4.0. |

Serving the newest first matters when the backlog exceeds the dialers' timeout: in arrival order, every handshake would then be answered too late.
Only a busy relay drops a crossing dial, because the peer of a restarted relay would otherwise lose half a round trip in half of the cases.

**Wrong guesses.**

- The harsher case still did not come up, and sockets held 4.5 MB. I took them for the relays', and made the loop read at least 8 datagrams per session and iteration. That changed
  nothing, and counters showed that the relays always drained their sockets. The sockets were the emulator's: its one thread had a fifth of a core beside 40 relays. With the
  relays at nice 19 all links came up in 16 s. The change to the loop was dropped.
- A key share of P-256 instead of X25519: 1.14, 1.02 and 1.10 ms per handshake against 1.05, 1.20 and 1.35. Not kept. TLS is now a fifth of the profile, and nothing else stands out.
  A link's certificate is verified a second time when its expiry is scheduled, which is 2.5%.

## The core's share

Sixty relays have a tenth of the origins, so `BenchmarkDenseMesh` measures the core alone: 200 nodes with 66 links each, whose round trips are overestimated
at first, as on a busy host. The unit is one origin on one link end, of which `dense` has 24 million at 600 relays.

| Change | Gain |
| --- | --- |
| An improved path goes at once only to the peers that use it or may prefer it, and to the others once it has been stable for 2 s. A distance that cannot change the parent causes no review. | Start: 19.5 to 10.5 µs, and 156 to 110 bytes. The two were not measured apart. |
| A link's views are loaded in order before a batch of stamps visits them in the peer's order | Steady: 330 to 212 ns per second, at 300 nodes with fixed delays. The benchmark itself showed no gain (293 and 335, on different commits). |

What remains is cache misses. The full mesh of 60 takes 1.7 to 2.0 cores for its relays and 0.7 for the lab when it is idle, mostly for one wake-up per heartbeat that arrives.
Holding input back for a few milliseconds would batch those, but a saturated host does that by itself, and any other would only gain latency. It was not built.

## A saturated host

With all of the above, the 600 relays still had not all links after 50 s. The reproduction lacked two things: the origins, which a scratch build supplied by giving each relay nine more, and slower
cores, for which it ran on two instead of three. It then failed in the same way.

Counters showed starved relays with two iterations a second. Each ran a whole tick, started one handshake while up to 512 first packets waited, and left input in the socket. Most of the 200 KB that it
sent were stamps: once stamps are late, each new one goes to every link.

| Change | Gain |
| --- | --- |
| An iteration reads 8 datagrams per session (the change that was dropped above), and starts up to 8 handshakes if the last was long ago. A set that has never had a member is stamped every 3 s outside its tree. A new round trip reviews only the trees that it can change. The lab polls less often, which had taken a tenth of the CPU time. | All links after 11.9 and 15.1 s, and after 17.6 s with 16 datagrams; before, not within 22 and 30 s. On three cores 8.1 s, not 11.8 s. Not measured apart. |
| A suspension reviews only the origins that the link can affect | The preload took 4.8 and 3.9 s, not 10.5 and 10.9 s with 2,870 and 748 false ends. The links took 20.4 and 16.9 s in those runs, so part of that may be a calmer start of the preload. |

The idle mesh then takes 2.0 cores for the relays and 0.6 for the lab out of three, or 1.2 to 1.5 and 0.45 out of two, so little is left for a storm. Stamps are about an eighth of that. A receiver could ask each of many peers for a share of the
backup stamps, but a gateway would then thin out its few independent paths together with its many edges. That was not built.

## Round trips until the first name

A restarted relay needed four round trips on v1 and three on v2: one for the handshake, one for the listener's SUBSCRIBE, one for the distances and one for the claims of the chosen parent.
The case is `far_transit_restart`: lines of three relays with up to 450 ms per link, whose middle relay restarts. One run each.

| Change | Late starts | Latest start |
| --- | --- | --- |
| Before (from the audit) | 14 | 5.1 s |
| The v1 dialer sends its control stream at once too; a relay asks its first link for all claims in its first frame, and a new link for the origins without a path | 5 | 3.5 s |
| One more link is asked per 250 ms of round trip | 0, in two runs of three | 2.3 to 2.5 s; 5.0 s in the third |

The floor is 2.5 round trips, or 2.25 s. In the third run the peer's own dial completed 1 ms before the restarted relay's session arrived, and replaced it; the request for origins without
a path, which then lasted 2.5 s, had expired when the new session worked. A dial that trails the peer's by a quarter of a round trip now waits for it, and the request lasts 5 s.
Three further runs had no late start, and a latest one of 2.3 to 2.5 s.

The released v1 fixes the control subscription's ID at 0, and the release accepts the group before it has sent that subscription, so no negotiation was needed. Two options were rejected. Data
in the listener's first flight would go to a dialer that has not yet been authenticated. Treating every peer without routes as a child would send a gateway its table 100 times.

## Both sessions of a simultaneous dial were closed

The lower relay's last handshake flight was lost, its new link was suspended, and it took the other's session just as the other took its own. A session on which no frame has arrived now
keeps winning, the other is held for three round trips longer, and a handshake flight is repeated after 1.25 round trips instead of 3. The race remains only if the winner's packets are lost for the whole hold while
the loser's pass, and then costs a third dial. Letting only the lower relay close sessions would remove it, but the release waits for the higher one to do so.

## A restarted gateway

100 links and 40,000 names, the gateway on a core of its own and all else on two. Milliseconds from the start of the process until its subscriber has every name, for outages of 6 s, 1 ms and 1.1 s:

| Links | Before the changes to the round trips | After |
| --- | --- | --- |
| 1 to 7 ms | 542, 1,474, 1,149 | 540, 1,285, 652; 553, 1,051, 811; 588, 766, 814 |
| 2 to 125 ms, 1% loss | 731, 800, 783 | 785, 790, 788; 787, 795, 785 |

Neither the peers' backoff nor the handshakes delay it, since it dials all peers itself: its 100 short links are up 125 ms after it starts. The time goes to the gate, which needs each publisher to have been heard after
the start. The origin pings once per tick, and the gateway probes once per tick, so names appear in steps of 250 ms. The two runs above 1 s are restarts without an outage, to which 100 relays on two cores react at once. They were not traced.
