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

**Still open:** An announcement has no date, so a foreign table crosses the link twice before its last name starts.
