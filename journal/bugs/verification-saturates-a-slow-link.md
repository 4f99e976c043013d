# Verification saturates a slow link from an external relay

- **Found by** an independent model tester of readiness, with `moq-relay` 0.17.10 between two current relays.
- **How it showed:** Without a fault or media, 3,000 names over 1 Mbit/s had 14,007 false ends in 100 s. Of 1,000 names over 500 kbit/s, 85 were left after 100 s.
- **First cause:** The first 1,000 names have a proof track each, which together take 680 kbit/s, against 80 kbit/s for 100 and a table track. Late frames cause further subscriptions and queries, which keep the link saturated.
- **Second cause:** The table query, every 10 s, delays all frames until its answer has crossed the link. After 0.9 s that causes the next table query, and after 2 s the claims are withdrawn.
- **Test:** `TestProofTracksOfATableFitASlowLink` is expected to fail. It shows the first cause.

## Failed attempts

| Attempt | Result, in two runs each |
| --- | --- |
| 100 proof tracks on every link, and a pause between table queries | 3,000 names over 1 Mbit/s still had 5,900 false ends in 40 s. |
| Also periodic name queries instead of the periodic table query | They had one false end. But the names of an earlier release beyond 100 wait for its refusal of the table track: 400 names of de8415a over two links of 250 ms started after 3.4 s instead of 2.5 to 2.6 s. |
| Both only on a link on which a SUBSCRIBE_OK or a proof frame has taken 2 s | 3,000 names over 1 Mbit/s had 1 and 2 false ends, and 1,000 over 500 kbit/s 520 and 579. Slower links still failed. But an ordinary pause of 2 s sets that state until the link reconnects, and an unannounced change of a publisher then shows after 4 ms per name instead of 10 s. |
