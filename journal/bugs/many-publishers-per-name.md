# Many publishers of one name cost cubic time

**Found** by a model tester: 500 sessions that each published the same 40 names kept the origin at 100% of its core, and another tenant's broadcast ended.

**Cause.** Each change of a name visits its publications, and six steps of that visit made a further pass for each of them: the mark of a moved standby,
the request for a restored rank, the end of contention, the test for a pending takeover, the test for a demoted publication, and the search for an ended successor.
Deferred ends and the state changes of local sessions were also reported one by one, with a visit each.

**Fix.** Each of these is computed once per visit. Deferred ends are applied as a batch, and a waiting publication whose state changes joins the next one.
A client's input also yields after a number of steps over siblings: see [fair turns](../fair-turns.md).

| 400 publishers of one name, three relays | Passes per publisher before | After |
| --- | --- | --- |
| They join | 438 | 19 |
| The newest leave first | 1,152 | 16 |
| Their relay is lost, and they return at another | 2,308 | 41 |

A change still takes one visit, so `n` publishers that arrive one by one cost `n²` steps of about 20 ns. The limit of 1,024 publications per name bounds that.

**Test.** `TestWorkPerPublisherIsLinearInItsSiblings` in `internal/core/announce` counts the steps for six changes and three kinds of run.
