# A failback hides a displaced viewer of 0.4 that has not returned (open)

- **Found** without a test, and then reproduced in virtual time.
- **How it shows:** A takeover displaces three viewers. That of 0.4 is cut off, one of this version is closed, and the third returns. `Shutdown` is nil.
- **Cause:** The writer knows of a viewer without a notice only from the Cancel that its relay sends for all viewers together. The last revocation clears that mark.
- **Not fixed:** The Cancel does not say whether any viewer lacked a notice. Keeping the mark would fail each failback of a live log.
- **Test:** `TestFailbackDoesNotHideAViewerOfAnEarlierVersionThatHasNotReturned`, an expected failure.
