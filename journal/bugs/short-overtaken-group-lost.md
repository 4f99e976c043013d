# A short group that was overtaken could be lost for good

- **Found by** a model that read the code.
- **How it showed:** With groups numbered by timestamp, a reroute did not request a missing group that was much shorter than the others.
- **Cause:** A gap below 1.5 times the track's smallest step counted as unused numbers at once.
- **Fix:** That rule is deleted. Every gap of the last 2 s of data is requested again.
- **Test:** `TestRerouteResumesAtTheFirstGroupThatMayBeMissing`.
- **Cost:** A reroute of such a track fetches about 2 s of groups twice. Subscribers see no repeat.
