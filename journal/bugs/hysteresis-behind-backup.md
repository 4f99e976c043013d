# Routes behind a backup link ignored costs and did not fail back

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** With one backup link upstream, a route ignored a `peer-cost` of 500 ms, and stayed on a path of 200 ms after one of 4 ms had returned.
- **Cause:** The hysteresis was 1/32 of the whole cost, which includes 20 s per backup link, and so 625 ms.
- **Fix:** `reserveMove` leaves out the multiples of that penalty, which also covers the one of a draining relay. Both cases now move in 0.12 s.
- **Test:** `TestRouteReturnsToTheFastestPathBehindABackupLink`.
- **Cost:** Routes behind a backup link move as often as others.
