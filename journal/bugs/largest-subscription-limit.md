# The largest `max-session-subscriptions` delivered nothing

- **Found by:** A model tester of the operator's tools.
- **Symptom:** With 2^63 - 1, the relay was ready, and a Go viewer got neither a frame nor an error.
- **Cause:** The burst of its message rate is twice that value, which overflowed.
- **Fix:** The product saturates, as those of the other limits do.
- **Test:** `TestFramesArriveWithTheLargestValueOfEachClientLimit`.
