# A takeover arrives late and with a gap on a saturated host

**Found by** a run of the lab.

**Symptom.** `production-uneven --family tiered --seed 7102` had 4,574 false ends in a preload of 7.5 s.

**Cause.** Two names were traced. Each had two publishers, and restarted 8.01 s after its publication with a gap of 0.5 to 0.6 s. That fits a takeover that overload has delayed by more than a lease.

**State.** Open, with no fix and no test.
