# Revocation, strict tokens, and what other implementations refuse

## Hop lists

moq-relay 0.22 announces its own publishers as `[B]`, so the publication ID equals the origin's, and the release sent `[B, B, a]`.
`@moq/net` 0.22.2 in Chromium closed its session with "hop appears twice in the chain" and received no group.

| Option | Result |
| --- | --- |
| Derive another publication ID from B on input | Rejected on paper. The same broadcast also arrives as `[B, C]`, where B cannot be told from a publisher's ID, so a reroute would become a takeover. Sent back out, the derived ID would look like a rival publisher to moq-relay. |
| Put an alias for B in the chain | Rejected on paper. It forges a hop, and claims from release relays would still need a rule on output. |
| Omit the repeated ID towards subscribers and external relays | Chosen. It also covers a publisher that picks the ID of a later relay. |

The cost: the frozen v1 peer link still carries `[B, B, a]`, and subscribers of a release relay still see it.

## Names

The rule is the union of what moq-dev's source refused on 2027-01-02: `\`, `*`, `.`, `..` and control characters. Older `@moq/net`
drops a leading U+FEFF, which merges two names. A subscriber's prefix can make any segment the first, so that is checked per segment.
Filtering on output would have kept such names alive between Go clients, but needs a check in every output path, and a publisher
would not learn that browsers cannot see it. The check on input takes 130 ns for a name of 41 bytes, on a loaded machine.

## Tokens

moq-auth refuses every unknown claim. The release documented that other claims are ignored, and identity providers add many, so
that would have broken working tokens. An unknown claim is dangerous only when it stands for a restriction that is absent:
`root`, `exp` or `nbf`. So a claim is refused if it differs from a known one in case, or is within one edit of an absent restriction
or begins with its word. `room` beside `root` passes; `room` alone is refused. A wholly different word, such as `path`, is not caught.

`put: null` stays accepted, because it grants nothing. The limit for times is the year 9999, which some issuers use for "never".

`moq auth` 0.14 means `publish: ["a"]` as one exact name, and the newest source means a prefix. The token does not say which. The newest wins.

## Revocation

One rule covers every case: a session lasts only while its handshake would still succeed.

- A periodic check would verify 100 chains a second at a gateway. Each link instead waits for a reload or for its chain's expiry.
- Verifying every token again at a reload costs one signature per session, so a session whose key is unchanged is skipped.
- TLS cannot present a renewed certificate on an open link. Reconnecting at the reload would make every renewal disturb all of a
  relay's links. Waiting for the expiry would close the links of all relays that were issued together in the same second. The
  links therefore reconnect at random times in the old certificate's last hour.

## The lease of a foreign publisher

The core with origin leases has no grace period, so a withdrawn foreign broadcast lasted 4.55 s from its last confirmation. With
moq-relay 0.22.6, a silent publisher then ended after 5.6 s (its idle timeout comes first), and a successor started after 5.04 s.

| Option | Result |
| --- | --- |
| Turn the external relay's Ended into an end | Rejected on paper: moq-relay 0.22 reuses one ID, so a restart would be blocked while the end is remembered. |
| A grace period for origins without stamps | Rejected on paper: it would also shorten the lease of release origins during an upgrade. |
| Date confirmations 1.35 s earlier, once a second | Rejected on paper: a chain's proof is its oldest member's, so leases would be 2.35 s old at the first relay, too old to start far away. |
| Keep interval plus backdating at 1.6 s, and confirm every 250 ms while there are few broadcasts | Chosen: 4.7 s and at most 4.8 s, in one run. The peak query rate is unchanged. |

The cost: after a relay's start or a name's end, a foreign broadcast starts up to 1.6 s later.
