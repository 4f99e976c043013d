# A system suspend prolonged dead broadcasts

- **Found by** an earlier model audit, by reading.
- **How it showed:** It was not reproduced, because the test machine cannot be suspended.
- **Cause:** Go's monotonic clock stops during a suspend on Linux, so old evidence looked fresh afterwards.
- **Fix:** The core's clock adds the suspends that `CLOCK_BOOTTIME` reports, so a suspend is a pause. A hypervisor that stops all clocks of its guest remains undetected.
- **Test:** `TestSuspendAgesEarlierTimesOnly` covers the arithmetic only.
- **Cost:** Not measured.
