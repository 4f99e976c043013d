# A starved relay forced two collections after a burst of sessions

- **Found by** a model reviewer, by reading. It was not reproduced on real relays.
- **How it would show:** 3 s after 512 sessions have arrived, the relay ran two full collections, however late it was. When the sessions come from a crashed relay, that relay's leases expire about then, and one collection delays a starved relay by seconds.
- **Cause:** `herdDetector` looked only at the sessions.
- **Fix:** The burst does not count as ended while the peak lateness is 100 ms or more, the state in which the relay already collects less often.
- **Test:** `TestStarvedRelayReleasesMemoryOnlyAfterItsRecovery`.
- **Cost:** Such a relay keeps the garbage of the handshakes until its peak has decayed, which takes 15 s from 250 ms.
