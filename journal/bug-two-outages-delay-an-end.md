# An end is late if its publisher's uplink fails twice (open)

- **Found by** an independent model tester of the core.
- **How it shows:** With 300 ms of service between cuts of 2.4 and 2.5 s, a name that ended in the first stays for 5.6 to 5.9 s (de8415a: 8 s).
- **Cause:** One answer renews the session's announced names, and the second cut begins before the end is repeated.
- **Not fixed.** An earlier build withheld that answer, which restarted the live names in 9 of 10 such sessions (bug-two-outages-revive-a-name.md). A shorter hold, now that the end is repeated at once, was not tried.
- **Test:** `TestNameThatEndsInTheFirstOfTwoShortOutagesEndsInTime`, an expected failure.
