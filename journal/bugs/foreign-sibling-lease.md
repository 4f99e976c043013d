# The end of one foreign name restarted the publisher's other names in Watch

- **Found by** an independent model tester of the connectors, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** With a round trip of 400 ms, all names of the publisher ended for 2 to 2.6 s at most ends of one.
- **Cause:** A client identifies a lease by origin and publication ID, which all names of a foreign publisher share.
- **Fix:** The table numbers the publications that share an ID, and lease reports give each number an alias of the origin. Released clients need no change. Names of one publisher that are 1,024 apart still share a lease.
- **Test:** `TestNamesOfOneForeignPublisherHaveSeparateClientLeases`.
- **Cost:** A report has one more lease for each watched name of an origin's largest foreign publisher, at most 1,023.
