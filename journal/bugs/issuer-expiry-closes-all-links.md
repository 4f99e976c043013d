# All links closed together when a replaced issuer expired

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** Frames paused for 1.2 s.
- **Cause:** Links were renewed only before the leaf's expiry.
- **Fix:** The expiry of the verified chain counts.
- **Test:** `TestLinkIsRenewedBeforeTheIssuerOfItsReplacedCertificateExpires`. The case was not rerun on relay processes.
- **Cost:** Not measured.
