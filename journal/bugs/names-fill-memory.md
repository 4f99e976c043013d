# One credential's names cost other clients their sessions

- **Found by** an independent model tester of access and limits.
- **How it showed:** 400,000 names at 256 MiB closed 13 of another tenant's 100 viewers.
- **Cause:** The memory guard neither counted names nor stopped them.
- **Fix:** While memory is short, a credential whose broadcasts take an eighth of `max-memory-mib` gets no further names. Takeovers are exempt.
- **Test:** `TestNamesOfOneCredentialCostNoViewerItsSession`.
- **Cost:** Not measured. Such a name is refused with code 11. The names of peers are still limited only by `max-broadcasts`.
