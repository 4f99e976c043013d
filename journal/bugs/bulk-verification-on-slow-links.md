# The bulk verification delayed names and media on slow or long external links (reduced)

- **Found by** two independent model testers, with `moq-relay` 0.17.10.
- **How it showed:** Names beyond the first 1,000 started late or stayed missing, and media lagged.

| Cause | Fix | Test, which fails without it |
| --- | --- | --- |
| The first 1,000 names kept up to 4,000 queries a second beside the table queries. | A table query confirms them too, and replaces theirs while their chain has a bulk verifier. | `TestTableQueriesReplaceTheNameQueriesOfTheirChain` |
| A pause of 250 ms and two minimal round trips cancelled an answer before its last names. | It has the timeout of any query. | `TestTableQueryOutlastsAPauseInItsAnswer` |
| Two answers shared a link that one filled. | A query waits until the previous answer pauses. | `TestSlowAnswersToTableQueriesDoNotOverlap` |
| An answer was ignored for the names that were announced after its request. | It confirms them if the hops are equal. | `TestTableQueryConfirmsNamesThatWereAnnouncedAfterItsRequest` |
| The names of an earlier release waited for two refusals of the table track. | The first allows 1,000 more proof tracks. | `TestFirstRefusalOfATableTrackAllowsFurtherProofTracks` |

| One run each, on three cores | 8d09abb, without bulk verification | 3cfcc45 | Fixed |
| --- | --- | --- | --- |
| Media lag beside 1,200 foreign names at 2 Mbit/s | 0.18 s | 4.45 s | 0.33 s |
| Last start of 1,100 foreign names, three links of 250 ms | 2.5 s | 3.2 s | 2.6 s |
| Last start of 1,300 names of de8415a, two links of 150 ms | 2.1 s | 3.1 s | 2.5 s |
| Last start of 5,000 foreign names at 1.5 Mbit/s | 15.4 s, 5,383 false ends, 1 missing | 7.0 s | 4.3 s |

## One takeover restarted all foreign names

- **Found by** an independent model tester of the clients. The first fix above had caused it.
- **How it showed:** At a round trip of 0.7 s, the takeover of one name ended 1,100 others for 3.5 s, in 4 of 4 runs.
- **Cause:** A verifier whose queries the table query replaced ignored an answer with another publisher, and waited for 2 s. Its evidence stopped the proof of the whole chain.
- **Fix:** Such an answer causes its own query. Since an answer can also lack a name, queries are replaced only on a round trip below 0.25 s, at a relay without a long path.
  No other name ended in 16 takeovers at round trips of 0.24 to 0.7 s.
- **Tests:** `TestTableQueryThatShowsAnotherPublisherCausesANameQuery`, `TestNameQueriesContinueBesideTableQueriesOnALongPath`.
- **Cost:** A link that is both slow and long has up to 4,000 queries a second again.

## Only the first 1,000 names started

- **Found by** the model that measured the first fixes again, with another link emulator.
- **How it showed:** Over 1.5 Mbit/s, 4,000 of 5,000 names were missing after 9 to 15 s in most runs.
- **Cause:** The name queries paused only after a timely answer to a table query. They filled the link, and `moq-relay` serves its streams in turn, so that answer and the announcements got 80 names a second.
- **Fix:** They pause as soon as their chain has a bulk verifier. The last name started after 4.4 to 6.3 s in four runs, and 3,000 names at a round trip of 80 ms after 2.9 and 3.2 s.
- **Test:** `TestNameQueriesPauseBeforeTheFirstAnswerToATableQuery`.

## Still open

- An announcement has no date, so a foreign table crosses the link twice before its last name starts (`TestForeignTableThatFillsASlowLinkStartsInTime`).
  While both copies share the link, a confirmation can take over 2 s: 500 to 760 of the 5,000 names restarted in three of those four runs.
- The names of an earlier release beyond 2,000 wait for the second refusal. Over two links of 150 ms, 1,300 names started within 2.6 s in three runs, and 3,000 within 3.4 s.
  Over two links of 250 ms, 1,000 took 3.1 s and 1,300 took 6.0 s (`TestAllNamesOfAnEarlierReleaseAreVerifiedAfterItsFirstRefusal`). One refusal can result from the end of a name, and 8,000 proof tracks can overload `moq-relay`.
- Over three links of 0.3 s, 1,500 foreign names restarted without a fault in three of four runs. So did 487 to 1,164 of them in each of four runs of 3cfcc45, and de8415a started none in two.
