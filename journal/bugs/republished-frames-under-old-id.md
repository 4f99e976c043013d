# Frames of a new publication arrived under the old ID

- **Found by** an independent model tester of the clients.
- **How it showed:** `Publish` was called again while the first SUBSCRIBE was in transit. 21 frames of the second `Producer` carried the first ID, and were then repeated.
- **Cause:** A SUBSCRIBE to a publisher names no publication, and the origin accepted any answer.
- **Fix:** The Go publisher's SUBSCRIBE_OK states which of its Active messages it serves. For other publishers, the origin refuses an answer that it reads after their next Active of the name.
- **Test:** `TestFramesOfARepublishedNameCarryItsNewPublicationID`, `TestAnswerOfAPublisherThatHasPublishedAgainIsRefused`.
- **Cost:** The Go publisher keeps one number per name.
- **Limits:** If another publisher's answer overtakes its announcements, moq-lite-04 has nothing that tells the publications apart.
