# An end was late if its publisher's uplink failed twice

- **Found by** an independent model tester of the core.
- **How it shows:** With 300 ms of service between cuts of 2.4 and 2.5 s, a name that ended in the first stays for 5.6 to 5.9 s (de8415a: 8 s).
- **Cause:** One answer renews the session's announced names, and the second cut begins before the end is repeated.
- **Fix:** After a silence of over 0.5 s, the first answer counts only if the data is delivered. The relay pings again at once, and that round trip also brings the end. Unlike an [earlier hold](two-outages-revive-a-name.md), this one ends with that round trip.
- **Result:** Of 120 sessions with 150, 300 or 500 ms of service, none had a late end. Before, 24 had.
- **Limit:** The first answer still counts if a second round trip would make the evidence over 3.25 s old, since one outage could then end live names.
- **Test:** `TestNameThatEndsInTheFirstOfTwoShortOutagesEndsInTime`.
- **Cost:** The live names of 76 of those sessions restarted, instead of 39. With one answer the relay cannot tell them from ended ones, and the timely end comes first.
