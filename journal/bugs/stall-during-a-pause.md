# The simulation reports a correct close of a stalled link as a protocol violation

- **Found by** seed 7006639 of the family `external`.
- **How it showed:** a relay's announce stream was blocked for 33 s, and the relay was paused for the last 32 s. Both faults ended at the same instant, and it closed the link with `ErrStalled`.
- **Cause, traced:** its first tick preceded the event that returns the stream's credit. The close is correct, and the peer had closed the link a second earlier. The simulation accepted that error only while the fault lasted.
- **Fix:** the simulation accepts it until the relay has handled the end of the fault. The relay is unchanged.
- **Test:** `TestRelayThatResumesAfterALongBlockOfItsAnnounceStreamLinksAgain` in `internal/sim`.
