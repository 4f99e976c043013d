# A name that is published again starts late on a long path (open)

- **Found by** an independent model tester of the core.
- **How it shows:** A name ends and is published again 30 ms later. Behind 860 ms of links, 16 of 40 starts took over 3 s, and behind 940 ms up to 3.4 s. de8415a took 0.95 s.
- **Cause:** The gate of young-publication-skips-gate.md. The end needs one path delay. Evidence from after it needs a round trip to the publisher, because clocks are not synchronized.
- **Not fixed.** At 1 s of path those three delays alone take the 3 s. An earlier start would be a reappearance whenever the second publisher has left too, and the relay cannot tell the two cases apart. The rest is 0.05 to 0.45 s of waiting for ticks.
- **Failed attempt:** An origin that stamps as soon as its publisher answers after a probe changed neither the earliest nor the latest start in 60 simulated cases, on paths of 0.8 to 1 s.
- **Test:** `TestNameThatIsPublishedAgainStartsInTimeOnALongPath`, an expected failure.
