# The listing after an outage passed a later gate

- **Found by** an independent model tester of the core.
- **How it showed:** A standby of 500 names with 4% loss was cut off for 3.7 or 6 s. Within 1.5 s after that, it and the primary ended the names. In 7 or 8 of 40 trials, 50 to 400 started again.
- **Cause:** The confirmation of a whole session ignored gates from after its request.
- **Fix:** Such names stay unconfirmed, and get a listing of their own.
- **Result:** None of 80 trials fails.
- **Test:** `TestListingAfterAnInterruptionPassesNoLaterGate`.
- **Cost:** A further round trip for those names. It was not measured.
