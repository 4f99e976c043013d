# Routes return at once to a flapping link if the other path has a backup link (open)

- **Found by** an independent model tester of the operator's tools.
- **How it shows:** With a cut for 1.9 s of every 3.4 s, the route returned after 7 of 7 cuts, and the viewer paused for 1.5 s five or six times. No frame was lost.
- **Cause:** `unstableCost` is below `backupCost`.
- **Not fixed, and no fix was tried.** Two documented rules conflict: a link is avoided for 4 s after its silence, and a backup is used only where no other path exists.
  The opposite order would keep routes on a metered link for as long as the other one has heavy loss.
- **Test:** `TestRouteStaysOnABackupLinkWhileThePreferredLinkFlaps`, an expected failure.
