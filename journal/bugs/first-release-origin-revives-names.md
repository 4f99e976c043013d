# An origin of the first release revives an ended name

- **Found by** an independent model tester.
- **How it shows:** A publisher at a relay of `0556bc2` ends one of two names during an outage of 6 s. At a current relay both names start again 0.1 s after the outage, and the ended one stays until 1.7 to 3.2 s after it, in 4 of 4 runs.
- **Cause:** That release takes an answered ping for evidence of all names of the session, while the end waits for the publisher's next retransmission. Current origins [withhold that evidence](ping-revives-ended-names.md).
- **Why current relays cannot fix it:** The origin sends the same claim and proof for both names until it has read the end, so only a delay of both could hide the ended one.
  The end came up to 3.2 s after the outage, and the live name must start within 3 s. A shorter delay would prevent only some reappearances, and would hold every name of such an origin after each cut. None was implemented.
- **State:** Open until the origin is upgraded. `TestNameThatEndsDuringAnOutageDoesNotReturnFromTheFirstRelease` is an expected failure.
