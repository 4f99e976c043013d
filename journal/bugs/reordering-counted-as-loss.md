# Slight reordering halved a link's rate

- **Found by:** An independent model tester of the peer transport.
- **How it showed:** With up to 2 ms of reordering and no loss, a link carried 10 to 13 of 20 Mbit/s.
- **Cause:** Three later acknowledged packets always declared a loss, and nothing noticed that the packet arrived after all.
- **Fix:** The sender remembers recent losses. If one is acknowledged, it detects loss by time alone, with a window that covers the observed delay. The receiver tracks 256 ranges instead of 64.
- **Tests:** `TestReorderingIsNotLoss` in `internal/transport/peerquic`.
- **Cost:** On a path that reorders, a real loss is detected between 1/8 and one round trip later.
