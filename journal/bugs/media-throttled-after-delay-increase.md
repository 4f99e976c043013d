# A link throttled media for good after its delay rose

- **Found by:** Two independent model testers, of the peer transport and of recorded client histories.
- **How it showed:** After the round trip went from 40 through 280 to 160 ms, a link without loss dropped 78 to 96% of its frames for at least 7 minutes. A step to 1 s put a viewer 16 s behind.
- **Cause:** The media window took the delay for a queue and shrank. It did not grow between 100 and 200 ms of apparent queue, and its backlog prevented a new measurement of the base round trip.
- **Fix:** A window in use always grows until the delay causes a pause. The first packet after the pause measures the base round trip, and the window is restored if the delay remains.
- **Failed attempts:** At first only 200 ms of delay caused a pause. 32 Mbit/s then fell 2.1 s behind after a step from 40 to 200 ms, because the congestion window was full. A queue in slow start now causes one too (0.46 s).
- **Tests:** `TestMediaKeepsItsRateAfterDelayIncrease` in `internal/transport/peerquic`.
- **Cost:** Media pauses for up to one round trip. With relay processes, frames were up to 0.49 s late after a step to 280 ms, and 2.8 s after a step to 1 s.
