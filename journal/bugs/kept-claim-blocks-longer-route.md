# At the hop limit, a kept claim blocked its own replacement

- **Found by** the simulation (`general` seed 70118909).
- **How it showed:** A name was missing for 14 s, until a stalled link was repaired, although another path worked.
- **Cause:** A relay that loses a route lets its children keep the claim. While routes must have the fewest hops, a child prefers that claim to any longer one with fresh evidence, and stamps still crossed the stalled link.
  The relay's only remaining path passed that child, whose chain now named the relay. Neither ever got a real route. Without such stamps, the same state lasted until the evidence was 3 s old.
- **Fix:** In that mode, a relay that has a path withdraws its kept claims 750 ms after the loss. Without a path it keeps them as before.
- **Test:** `general-70118909` in `TestRecordedSchedulesPass` failed with 40 of 40 seeds, and now with none of 400.
- **On relay processes:** The lab cannot stall one stream. With a cut in the same topology, frames paused for 2.0 and 2.1 s instead of 2.5 and 2.6 s.
- **Cost:** At the hop limit, a reroute that takes over 750 ms repeats the origin's names instead of moving them in one message.
