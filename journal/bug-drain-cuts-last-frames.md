# Open: a drain cuts the last frames of a completed track

- **Found by** an independent model tester of frame delivery.
- **How it showed:** A relay got SIGTERM while a backlog crossed a slow link. 56 to 144 of 200 frames arrived, with no error, and `subscribe` did not exit.
- **Cause:** A drain does not wait for ending tracks, a client closes its previous session after 3 s, and a relay drops a working upstream when the route is withdrawn.
- **Failed attempt:** Counting a peer's subscription until its acknowledgement gave 69 to 74 of 200 frames instead of 56, and 45 of 60 instead of 26. The drain has time limits of its own.
  The change also failed `TestDrainNeedNotWaitForTheTeardownOfAnEndedBroadcast`, and was undone.
- **Test:** `TestLastFramesInATransitRelaySurviveTheDrainOfTheOrigin`, an expected failure. The drains of a transit and an edge relay have no test.
