# `publish` exited with 0 after a signal, with lines unacknowledged

- **Found by** an independent model tester of the frame path.
- **How it showed:** The input ended during a cut of the link, and SIGTERM followed 3 s later. The exit status was 0, with 1 of 3 lines delivered.
- **Cause:** The client commands discarded every error after a signal, also that of `Shutdown`.
- **Fix:** A signal excuses no error of `publish`. Input that it has read and not sent is one too.
- **Tests:** `TestPublishFailsAfterASignalIfLinesAreUnacknowledged`, `TestPublishFailsAfterASignalIfALineIsUnsent`.
- **Cost:** An interrupted `publish` also exits with 1 if the acknowledgement takes over 1.5 s (the former 0.5 s failed a healthy link with a round trip of 600 ms), or if a takeover has kept its frames from a viewer.
