# Viewers of other implementations got no stateless reset

- **Found by** a model tester.
- **How it showed:** After its relay had restarted, a viewer waited for its idle timeout. A browser froze for 21 s.
- **Cause:** Resets had 42 bytes, and only longer datagrams got one. A viewer sends only ACK and PING, in about 30 bytes.
- **Fix:** A reset is one byte shorter than its trigger, from 21 to 42 bytes. A loop therefore ends (RFC 9000, 10.3.3), and the limit per address still applies. A viewer on quic-go noticed the restart after 0.1 s instead of 30 s.
- **Test:** `TestSmallPacketOfAnUnknownConnectionGetsAShorterStatelessReset`.
- **Cost:** An observer can recognize a reset below 41 bytes.
