# Two relays keep a log whose location they dispute (open)

- **Found by** the media simulation with 0.3 on the route, in 1 of about 10,000 new schedules. Commit 22a92d4b has it too.
- **How it shows:** 400 s after the last viewer and publisher have left, two relays still ask each other for the log's location every 3 s.
- **Likely cause:** Each has assumed another order of the log's publications. No fix was tried.
- **Test:** `TestRelaysForgetALogWhoseLocationIsDisputed`, an expected failure.
