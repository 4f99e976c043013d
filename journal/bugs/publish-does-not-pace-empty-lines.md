# `publish` lost empty lines on a slow uplink

- **Found by** an independent model tester of the clients.
- **How it showed:** Two million empty lines over 4 Mbit/s did not all arrive. Lines of 4 bytes did.
- **Cause:** The command stops reading at a backlog of payload bytes, and empty lines had none. They filled the client's cache, which evicted them.
- **Fix:** An empty frame counts as one byte of the backlog.
- **Test:** `TestEmptyObjectsCountAsABacklog`.
- **Cost:** None.
