# A listing revived a publication that had been replaced

- **Found by** an independent model tester of the core.
- **How it showed:** A session published its 3,000 names again during an outage of 6 s. In 12 of 12 trials, 250 to 1,650 of them started with the old ID, ended, and started with the new one.
- **Cause:** A listing confirms by name. It had the new publications, and overtook the ends of the old ones.
- **Fix:** After an interruption, listed names wait until the data is delivered or the listing is 1 s old, and while ends arrive in bursts.
- **Failed attempts:** With a delivery report sufficient by itself, 4 of 120 trials failed. A backlog probably has a short packet after each write of its client.
- **Result:** None of 72 trials fails, with up to 8% loss.
- **Limit:** An end that waits for over 1 s for a retransmission, or behind starts only, can still follow.
- **Test:** `TestPublicationThatIsReplacedDuringALongInterruptionDoesNotReturn`.
- **Cost:** On a lossy or congested uplink, names return up to 1 s later.
