# A second SETUP on WebSocket is ignored

**Found by** reading. **Cause:** Only a session that published accepted unidirectional streams.

**Fix.** A WebSocket session of moq-lite-05 or 06 accepts them after its first SETUP, and refuses groups until it publishes. That costs one goroutine per such viewer.

**Test.** `TestSecondSetupClosesAWebSocketSession`.
