# Jitter of 300 ms reduces a peer link's media rate (open)

- **Found by** random scenarios in virtual time, as a cost of the media window.
- **How it showed:** With pauses of up to 300 ms and 2% loss, a link delivered a median of 84% of 8 Mbit/s over 20 seeds.
- **Cause:** One round trip of 200 ms above the base pauses media. A trace shows such a pause at the end of about half of the rounds.
- **Fix:** None.
- **Failed attempt:** Each pause that found no queue raised that threshold by 50 ms. With a limit of 200 ms more, the median was 90% and the worst seed 70%.
  After a fall of the same path to 1 Mbit/s, announcements then waited for a median of 4.3 s instead of 3.2 s. They take precedence, so it was undone.
- **Test:** `TestMediaKeepsItsRateWithExtremeJitter` is an expected failure.
