# A client missed a drain while it dialed dead addresses

- **Found by** an independent model tester of the connectors.
- **How it showed:** With two stopped relays before the working one, the move took 6 s and lost 75 frames.
- **Cause:** Each address had its 3 s in turn.
- **Fix:** The addresses are raced like those of one host name, each with its own backoff.
- **Test:** `TestSilentAndRefusingAddressesDelayNoOtherAddress`, which replaces the test of the shared backoff.
- **Cost:** A handshake that takes over 250 ms causes one at the next address too. After a refusal, the next address starts within 250 ms instead of at once.
