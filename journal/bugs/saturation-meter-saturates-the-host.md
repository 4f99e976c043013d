# Measuring the saturation took an eighth of a saturated host

- **Found by** a profile of the same case as [the missing pause](lost-origin-keeps-its-path.md).
- **How it showed:** In the second before a partition expired, 12% of both cores went to `/proc/stat`. The steady load left 20%.
- **Cause:** Each relay opened and read the file at each tick, into fresh memory, and scanned all 33 lines with `Sscanf`, under its mutex.
- **Fix:** One read of an open file every 400 ms, outside the mutex. Only the allowed processors' lines are parsed. The meter left the profile's functions above 4.7%.
- **Test:** `TestSaturationMeterLimitsItsReadings`.
- **Cost:** The first result comes 400 to 500 ms after the first query, instead of 250 ms.
