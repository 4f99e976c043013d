# `routes NAME` stated more than the relay knows

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** A name of 2 s listed a lost route 7.7 s ago. 19 of 20 names that a full table had refused were said not to have been claimed.
- **Cause:** A relay keeps lost routes per origin and one refusal per peer, but the text presented both as facts about the name.
- **Fix:** Only the text has changed, and now says what is kept. Records per name would let refused claims use memory without a limit.
- **Test:** None.
- **Cost:** None.
