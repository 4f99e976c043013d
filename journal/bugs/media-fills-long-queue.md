# Media on a slow link with a long queue ended live names

- **Found by:** An independent model tester of the peer transport.
- **How it showed:** 8 Mbit/s of video on a link of 1 Mbit/s with a queue of 5 s ended every live name. In 8 of 34 runs with a restart, that repeated every 9 s.
- **Cause:** Media could use the whole initial window of 550 KiB, and stamps waited 4.6 s behind it. Each false end or new session restored that window.
- **Fix:** The media window is always finite. It starts at 32 KiB, grows with acknowledgements, and expires when unused. The first acknowledgement with 200 ms of extra delay pauses media, which measures the rate and the base round trip.
- **Failed attempts:** Without pacing after the pause, one burst started the next pause, and a link of 1 Mbit/s and 300 ms carried 0.68 Mbit/s instead of 0.87.
- **Tests:** `TestMediaDoesNotFillLongQueue`, `TestMediaStopsWhenRateFallsBeforeLongQueue` and `TestUnusedMediaWindowExpires` in `internal/transport/peerquic`.
- **Cost:** In virtual time, the first 350 KB of media on a link take 4.5 round trips instead of 1.5. In 240 random scenarios, media used a mean of 89% of the possible rate, against 82% before. Several with 300 ms of jitter became slower, for example from 100% to 79%. In one, a fall from 10 to 1 Mbit/s still delayed an announcement by 4.2 s, against 5.3 s before, behind bytes that had already been sent.
- **Still open:** A sudden fall to a small fraction of the media's rate delays urgent data once, behind the media in flight. From 8 Mbit/s, a fall to 0.3 Mbit/s costs 2.8 s, and one to 0.2 Mbit/s more than 3 s. `TestAnnouncementIsTimelyAfterExtremeRateDecrease` shows it as an expected failure.

## A receiver's pauses

`TestMediaDoesNotFillLongQueue` failed in 3 of about 800 runs. Pauses of the receiver raised the measured base round trip, and the window then doubled into the queue.
The window now grows slowly once the delay is 100 ms above the base: 0 of 953 runs fail, and the worst delay is 954 ms of the permitted 1,250.
With 300 ms of jitter, which is a known limit, media gets 77% of its rate instead of 87%. That was accepted, because timely announcements come first.
