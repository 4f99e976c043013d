# The checker rejects two runs that the conditions permit (open)

- **Found by** a sweep of new schedules. Both seeds fail at cd6d6e41 too.
- **`general` 85039121, stale:** The only link is cut, the origin begins to drain, and the link heals before it exits. The name ends 4.4 s after its publisher left, on evidence from after the cut, as condition 3 allows.
  The checker takes no draining origin for reachable, and counts 5.3 s from the cut. `TestCheckerAcceptsEvidenceFromADrainingOriginAfterACut` is an expected failure.
- **`general` 85018361, missing:** A relay starts and ends a takeover within one read of its subscriber. The standby's client ends its name 0.85 s into the gap, and that end waits in the client for 2.5 s.
  The relay rightly starts nothing, but the checker counts the end from its arrival. There is no test, because none of 3,000 other run seeds repeats it.
- **Fix:** None was tried.
