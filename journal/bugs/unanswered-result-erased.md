# A later log erased the result of an unanswered query

- **Found by** a model tester that wrote none of the code.
- **How it showed:** After an outage of 25 s between a query and its answer, `Subscribe` returned nil without 199 of 300 frames.
- **Cause:** The result `unknown` had no log, and any later result of that publication deleted it.
- **Fix:** Such a result stays for good.
- **Test:** `TestLaterLogDoesNotEraseTheResultOfAnUnansweredQuery`.
- **Cost:** An outage of 15 s before the first answer gives `ErrDeliveryUnknown` even if the query never arrived.
