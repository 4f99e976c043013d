# Fault tests were made easier or left out after they failed

- **Found by** a model audit of the tests.
- **How it showed:** CI passed although 16 recorded seeds failed. The overload family had been given more CPU time, four families never ran, and nothing simulated the default drain or an overloaded mixed mesh.
- **Cause:** Failures were recorded in the journal and not in tests.
- **Fix:** The schedules of de8415a are stored and run with 40 seeds each. The first overload workload is the family `severe-overload`, and `mixed-overload` and `default-drain` are new. The allowance `overlapping-faults` is deleted.
  The false ends at relays of 0556bc2 must not exceed those of that release alone.
- **Allowances:** `release-detection` accepted a failure anywhere in the mesh, and now needs one on a cycle with a link of that release. `one-way-cut`, `flapping` and `distant-standby` stay, for the reasons in the guarantees.
- **What the tests showed when they were added:** 8 of the 16 schedules still fail, and so do `detour` 7713 and, with only current relays, `short-cut` 3288. `severe-overload` fails the convergence check in 2 of 3 seeds, as does seed 31 of `overload`. `mixed-overload` has false ends or stale publications in 3 of 4 seeds.
  In 2 of 12,000 `default-drain` schedules a name ended 0.13 s late. In the minimized one its only path is a draining relay, which the checker counts as failed although it still renews leases.
- **Not changed:** The lab still sets `drain-timeout` to 0, and four large scenarios keep `max_recovery_ms`. One run of 60 relays with the default drain and 240 s of random faults had no violation but a one-step takeover.
- **Test:** `TestRecordedSchedulesPass`, `TestTargetedFamilies`, `TestMixedMeshHasNoMoreFalseEndsThanTheReleaseAlone`, `TestScenariosKeepThePromisesWithTheDefaultDrain`.
  Expected failures: `TestRecordedSchedulesOfKnownIssues`, `TestSevereOverloadOnlyDelaysStarts`, `TestRoutesConvergeAfterOverload`, `TestOverloadOfAMixedMeshOnlyDelaysStarts`.
- **Cost:** The targeted families take 36 s on 3 shared cores.
