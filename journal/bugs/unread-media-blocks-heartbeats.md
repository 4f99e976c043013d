# Unread media blocked the heartbeats of a peer on quic-go

- **Found by:** It was a documented limit. A test with quic-go as the peer reproduced it; no relay process has shown it.
- **How it showed:** No heartbeat arrived once 32 MiB of media were unread.
- **Cause:** quic-go, which release 0556bc2 uses, keeps no reserve in the connection's flow control window.
- **Fix:** A peer without credit gets 32 KiB every 125 ms, which it spends in the order of its priorities.
- **Tests:** `TestUnreadMediaOfLibraryDoesNotBlockItsHeartbeats` in `internal/transport/peerquic`, and `TestExtraCreditOfBlockedPeerIsBounded` in `internal/transport/quic`.
- **Cost:** A link can hold 48 MiB of unread data instead of 32. The peer spends spare credit on media, so bounded memory still blocks it after 64 s in which nothing is read.
