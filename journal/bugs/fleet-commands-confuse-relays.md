# `audience` and `mesh` took names and addresses for relays

- **Found by** model testers, of public reports and of the operator's tools.
- **How it showed:** With a seed name of 120 relays, `audience` printed 59 or 61 of 60 viewers. With two relays of one name it omitted one, and `mesh` said `safe`. One relay under two addresses was a duplicate.
- **Cause:** The pool kept 100 connections, so the seed's second request reached another relay. The crawl skipped any name that had answered, and `mesh` compared the text of addresses.
- **Fix:** The pool has no limit, and each relay's name is checked again after its data, so the sum is exact or names a failure. The crawl follows a link that the answer of that name lacks. Two answers are of two processes if their uptimes or their links say so.
- **Not chosen:** pinning a name to one IP address, which fails behind a load balancer; and a process ID in the status, which relays of 0.3 and 0.4 lack.
- **Test:** `TestAddressOfSeveralRelaysGivesTheAnswerOfOneOrAFailure`, `TestSecondProcessOfANameIsFoundCountedAndReported`. The duplicate of `TestIncompleteInformationIsNeverSafe` was a copy of one answer, and now has its own uptime.
- **Cost:** One more request per relay.
