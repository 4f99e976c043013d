# A crash of its relay restarts the names of a distant Go publisher (open)

- **Found** during [another fix](client-discards-a-returning-session.md).
- **How it shows:** In virtual time without loss, with the same round trip to the fallback, a publisher's name and a `Watch` restart at 700 ms over QUIC, and at 500 ms over WebTransport. Neither does at 300 ms (5 runs each).
- **Cause,** by reading: The 2 s of silence before the client dials, and the round trips of a new session, exceed the lease. No fix was tried.
- **Test:** `TestCrashOfItsRelayRestartsNoNameOfADistantPublisher`, an expected failure.
