# A search of `events` overtook the position of its last stream

- **Found by** a model tester of the takeover rule, whose case also failed without that rule.
- **How it showed:** After a pause of the command of 2.5 s, over 130 of 200 takeovers were omitted, and about 30 live names were absent for up to 5 s, in 3 of 8 runs.
- **Cause:** The three streams time out within milliseconds. The search for a replacement of the first had begun before the last one closed, so it did not prefer that relay, and its snapshot replaced the history.
- **Fix:** The command searches again if the last stream has closed meanwhile. No takeover was then omitted in 12 runs with pauses of 2.5 and 4 s.
- **Test:** `TestFollowerGetsEveryEventOfAnOutageThatOutlastsItsStreamsDuringASearch`.
- **Cost:** One more probe. By reading, a replacement that has opened before the last stream closes can still overtake it.
