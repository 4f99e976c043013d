# A name that started just after its publisher's move had a gap

- **Found by** an independent model tester of the fixes.
- **How it showed:** Of 75 names that a Go publisher started during the drain of its relay, 7 were absent for 0.4 to 0.5 s afterwards (de8415a: 73).
- **Cause:** The retiring session announced new names too. If its copy won, the other was only a standby, which needs evidence from after the end.
- **Fix:** A retiring session gets ends, but no new publications.
- **Test:** `TestRetiringSessionGetsEndsButNoNewStarts`.
- **Cost:** None measured. Other clients that keep two sessions must do the same.
