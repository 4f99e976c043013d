# An empty table kept the memory of its peak

- **Found by** an independent model tester of access control.
- **How it showed:** After 1.4 million names had ended, a relay with 256 MiB kept 158 MiB and refused every client.
- **Cause:** Pages, the name index, slot lists, member lists and two maps never shrank.
- **Fix:** Empty pages are freed, and the other structures are rebuilt when they have become small.
- **Test:** `TestTableReturnsItsMemoryAfterALargePublisherHasLeft`.
- **Cost:** That relay now reports 49 MiB, against 4 MiB after a small table. One remaining publication keeps its page of 32 KiB.
