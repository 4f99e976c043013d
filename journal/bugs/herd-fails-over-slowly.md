# A herd of publishers fails over more slowly since input is served in turns

- **Found by** two model testers. It is open.
- **How it shows:** 400 publishers of 150 names fail over after a crash, with six watchers and churn, on four cores that saturate for up to 3 s. Every build has false ends, but the restarted relay has more late starts from 1d862ffd on.
  In three alternating runs at that commit, the relays had 34,000 to 57,000 false ends, against 0 to 28,000 before it.
- **Suspected cause:** a session with over 4 KiB of first input waits for its admission, also one that moves.
- **Tried:** to defer only from 16 KiB, which admits these sessions at once. It made no clear difference, and was not kept.

| Four runs each, six at a time | False ends at all observers | Late starts |
| --- | --- | --- |
| 175739a4 | 204,000 to 353,000 | 1,300 to 7,700 |
| With turns | 260,000 to 384,000 | 4,300 to 69,000 |
| With turns, and 16 KiB | 309,000 to 356,000 | 3,600 to 35,000 |
