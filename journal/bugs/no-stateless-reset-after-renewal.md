# A crash after a certificate renewal sent no valid reset

- **Found by** independent model testers of the operator's tools and of the peer transport.
- **How it showed:** Peers and clients waited for their timeouts. A start took 3.1 to 3.4 s, and frames paused for 4 s.
- **Cause:** The reset keys came from the private key that the process had at its start.
- **Fix:** At a reload, links get new connection IDs with tokens of the new key. quic-go cannot change a listener's key, so the client port uses a secret that `cert relay` derives from the CA's key and the relay's name, and appends to the key file.
- **Second fix:** With the project's own QUIC, a reload also gives clients new connection IDs and tokens. That covers another CA, one's own CA, and the first renewal of an older key.
- **Still open** for clients if that secret changes and the relay crashes before its reload, or runs quic-go. The two processes then share no secret, since a relay stores nothing. A key from the host's machine ID would join them, but any local user can read it, and it would end the resets across a rollback or a move to another host. Clients wait for their timeout, which is 3 s for the Go package.
- **Test:** `TestResetIsSentDuringAFloodAndAfterARenewal`, `TestCrashAfterARenewalResetsClients`, `TestCrashAfterAReloadWithAnotherAuthorityResetsClients`. Expected to fail: `TestCrashAfterARenewalByAnotherAuthorityResetsClients`.
- **Cost:** Older builds ignore the secret, so with a new key file a restart as another build resets no client. Whoever has an old key file and sees a client's packets can reset that session until the CA is replaced.
