# A refusal after the end of a name gave no result

- **Found by** a model reviewer that wrote none of the code.
- **How it showed:** Code 7 for a query that crossed the end of its name: no event in 60 s, although all 20 frames existed.
- **Cause:** The cursor settled without an event. So did one whose retry after a restart found the name gone.
- **Fix:** An overload is retried for 15 s. Any other refusal, except that there is no such track, gives `unknown`, and so does a retry that finds another publication.
- **Test:** `TestRefusalAfterTheEndOfTheNameGivesAResult`.
- **Cost:** One query a second for up to 15 s.
