# The failback of a large audience hid a viewer that had not returned

- **Found** by reading, and reproduced in virtual time.
- **How it showed:** A takeover displaced 288 clients, and all but one returned. The writer's result was complete.
- **Cause:** Beyond 256 notices, nodes used 16 shared IDs, and any revocation revoked all notices with its remainder.
- **Fix:** [A node merges further notices into one of its own](../takeover-notices.md#large-audiences), and revokes that after the last of them. The shared IDs are deleted. A viewer that returns with all frames of an ended log now revokes its notice too: that was harmless only while each notice had its own head.
- **Tests:** `TestViewerOfALargeAudienceThatHasNotReturnedFailsTheWriter`, `TestLargeAudienceOfAnotherRelayRevokesNoNotice`, `TestViewerThatReturnsWithAllObjectsRevokesItsNotice`.
- **Cost:** A merged viewer that returns on another route, or after 60 s, fails `Shutdown` needlessly: `TestViewerOfALargeAudienceReturnsOnAnotherRoute` is an expected failure.
