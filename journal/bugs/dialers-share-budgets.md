# Clients can load one loop, and use up budgets that others need

**Found** by a model reviewer, by reading. The tests below show each; none was run against a relay process.

| Cause | Fix | Test |
| --- | --- | --- |
| A dialer selects its loop with its first connection ID, while admission measures the whole process. | A loop with over 1.25 times the mean of connections, plus 32, answers with a Retry whose ID selects another. | `TestDialsThatSelectOneShardAreSentToTheOthers` in `quicloop` |
| Failed dials from 190 ports of one host empty a third of the 512 buckets that all senders share. | Each host first has a reserve, of which one host can empty only one. | `TestFailedDialsFromManyPortsLeaveOtherHostsTheirHandshakes` in `quicloop` |
| One small ACK can cause the retransmission of hundreds of tiny frames, which cost no work budget. | A lost packet is charged for its frames beyond what its bytes allow. Frames of 13 bytes or more stay free. | `TestRetransmissionsOfTinyFramesCountForTheWorkBudget` in `quic` |

Hosts whose hashes collide, one in 512, still share both buckets.
