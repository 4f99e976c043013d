# A takeover that only its origin had completed reappeared

- **Found by** a model developer, as the remainder of start-and-end-in-one-backlog.md.
- **How it showed:** A second session on 1 Mbit/s published 6,000 names of a primary at another relay, and both ended them 1.5 s later. In seven of eight runs 73 to 780 names started again.
- **Cause:** The origin had completed those takeovers and the other relay had not. Only that relay had a gate, so the origin asked for no listing.
- **Fix:** If the replaced publisher leaves within 3 s of a takeover, the origin treats that end as a gate. The new publication gets no evidence until it is listed or delivered.
- **Result:** No name started again in eight runs. Four runs in which the new publisher stayed had no extra restart, and took as long as before.
- **Failed attempt:** A fixed wait of 2 s ended live names of a slow publisher 850 ms away, in 17 of 160 trials of an independent model tester. With a limit on the age of the evidence, none of 120 had that (`TestUnconfirmedTakeoverKeepsItsLeaseAtADistantRelay`).
- **Still open:** The wait ends after about 2 s, and sooner with a slow publisher or a path of over 250 ms. All relays get the same evidence, so a longer one would end a live name wherever it is announced (`TestPartialTakeoverDoesNotReappearAfterALongBacklog`, expected to fail).
- **Test:** `TestTakeoverThatOnlyItsOriginCompletesDoesNotReappear`, `TestAbortedTakeoverOfALargeTableDoesNotReappear`.
- **Cost:** On an uplink with a backlog, such a name can lose its route during the wait, which pauses its frames. That was not measured.
