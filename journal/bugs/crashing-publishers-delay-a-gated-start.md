# Crashes of other publishers delay a name that is published again (open)

- **Found by** an independent model tester of the core.
- **How it shows:** On a path of 0.7 s, with five crashes a second at its origin, a name that is published 100 ms after its end starts after up to 3.4 s instead of 2.4 s.
- **Cause:** One stamp or proof covers all publishers of an origin, so `renewLocalLease` takes their oldest evidence. A crashed publisher counts for about 1 s, and the gate is passed that much later.
- **Why it is open:** No fix was tried. A crash looks like a long round trip until then, so excluding it sooner would shorten the leases of live distant publishers. Evidence for each publisher would need another wire format.
- **Test:** `TestNameThatIsPublishedAgainStartsInTimeBesideCrashingPublishers` is an expected failure.
