# A viewer with every frame got ErrDeliveryUnknown

- **Found by** a model tester that wrote none of the code.
- **How it showed:** The origin paused for 6 s around `Shutdown`, and the viewer reconnected. It reported `complete`, and later returned that error.
- **Cause:** When the ended publication was announced again, the viewer asked for a log after its last, and took the silence for a loss.
- **Fix:** Silence is no loss once the viewer has had the end of that publication's last log. The first version did not even ask, which would have missed a publisher that returns under the same ID behind an external relay.
- **Test:** `TestPublicationWhosePublisherHasLeftNeedsNoFurtherAnswer`, `TestPublicationThatReturnsAfterADepartureIsAskedForItsNextLog`.
- **Cost:** None known.
