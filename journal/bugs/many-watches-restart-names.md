# Many `Watch` calls of one client restarted their names

- **Found by** a model tester. The test for the fix found the second cause.
- **How it showed:** A drain ended 25,000 to 32,000 names of a client with 40 `Watch` calls of 1,000 names each at 1.5 Mbit/s. One call with all names had no event. With 25 calls at 0.5 Mbit/s, names also ended while the first tables were loading.
- **Cause:** Two rules looked at one stream, although all share the link. A stream of IDs needed 1,024 names in one call. A lease could expire once its own stream had been idle for 250 ms, but each stream got a packet only every 0.5 s.
- **Fix:** The 1,024 names are counted over all calls, each up to the size of the one in question. A lease expires only once no leased stream of the session has received data for 250 ms.
- **Test:** `TestDrainRestartsNoNameOfManySmallWatches`, `TestManySlowWatchesLoadTheirTablesWithoutAnEnd`.
- **Limit:** With over 341 calls, only those with 1,024 names get a stream of IDs, because a session may have 1,024 announce streams.
