# A client that changed its address passed the stream gate

- **Found by** a model developer, by reading the code.
- **How it showed:** After a QUIC migration, one packet opened 16,384 streams beyond all rate limits.
- **Cause:** The gate found a new connection ID only at the old address, and passed every packet that it could not decrypt.
- **Fix:** It searches all connections for an ID of this process, at a limited rate. A packet that it cannot decrypt is changed so that quic-go cannot either, but can still answer it with a reset.
- **Test:** `TestGateFollowsAClientThatChangesItsAddressAndID`.
- **Cost:** Not measured. One byte of a connection ID is a check value. A client with a session can use up the search rate, which delays the migrations of others.
