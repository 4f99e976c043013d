# First touches of huge pages stalled a starved relay

- **Found by** profiles of the overload cases, restricted to the gaps of over 1.1 s between two ticks.
- **How it showed:** Page faults took 43% of those gaps, and 28% of a host during a storm. A silent publisher's name ended 0.3 to 0.4 s late in two such gaps.
- **Cause:** A starved relay postpones its collections, so a storm takes fresh memory. The first touch of a huge page took about 4 ms in this virtual machine, which is 300 ms at 1.3% of a core.
- **Fix:** While a relay is starved, fresh memory gets small pages. Faults then took 10% of that storm, and 4% instead of 13% of the upgrade's, in one run each.
  The tick also no longer waits for `SetGCPercent`, which stops the world. No test shows that wait.
- **Test:** `TestSuspensionOfHugePagesIsReversible` covers the switch. The effect needs a profile.
- **Cost:** That part of the heap lacks the 6% gain of huge pages until the kernel merges it.
