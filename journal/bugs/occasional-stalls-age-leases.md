# Occasional stalls of an origin aged all its leases

- **Found by** an independent model tester of the fixes.
- **How it showed:** With 250 publishers and a stall of 150 ms about once a second, a cut of 2.2 s restarted 751 of 1,000 names (de8415a: 2).
- **Cause:** The fix for starved origins doubled the ping period at every late tick, and recovered only after 2 s without one.
- **Fix:** The period grows only while four of the last eight ticks are late. The case then had no restart.
- **Test:** `TestOccasionalStallsDoNotSpreadTheProbes`.
- **Cost:** A starved relay spreads its pings up to 1 s later.
