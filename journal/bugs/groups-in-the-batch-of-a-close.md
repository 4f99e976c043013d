# Groups that arrive together with a publisher's close are dropped

**Found by** a model tester, with an origin that was paused for 50 ms or more. From a publisher of moq-lite-04, `Subscribe` returned nil with 83 of 87 frames, in 23 of 23 runs.

**Cause.** At a close, QUIC forgot the streams that had not been accepted, while the FIN on an accepted stream was still read.
The first guess, that they were only not reported, changed nothing by itself.

**Fix.** A connection keeps its waiting unidirectional streams at the peer's close, and the media loop reads them before it ends a client's session.
Such a connection skips its draining period, so the endpoint does not hold those bytes. The tester's case now has 87 of 87 frames, over moq-lite-04, 05 and 06.

This covers raw QUIC. WebTransport and WebSocket still discard such streams. Whether they can also report a completion then was not tried.

**Test.** `TestGroupsThatArriveWithAClientsCloseAreRead`.
