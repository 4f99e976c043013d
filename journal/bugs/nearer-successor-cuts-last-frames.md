# A nearer successor cuts a publisher's last frames (open)

- **Found by** a model developer, while reproducing restart-during-subscribe.md.
- **How it shows:** A publisher 150 ms from the viewer's relay ended a name, and another started it at that relay within 30 ms. In 11 alternations, 17 of 24 viewers lost last frames.
  Two of them got nil. The others got `ErrFramesMissing`, because the first publisher returned after the loss.
- **Cause:** The successor's first frame overtakes the end, so the viewer sees a takeover. `ReviewTakeover` gives up the replaced subscription at that frame.
- **Failed attempt:** Keeping the replaced subscription until its relay resets it removed the loss. It also holds the next publication's frames for up to 2 s at every real takeover, and five tests of the client failed.
- **Test:** `TestLastFramesSurviveANearerSuccessor`, an expected failure.
