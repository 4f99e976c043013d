# Costs have no effect after four backup links (open)

- **Found by** an independent model tester of the operator's tools.
- **How it shows:** After a line of four backup links, a route takes a fifth although an ordinary detour exists, and `mesh` does not list it.
- **Cause:** A cost has 16 bits on the wire and saturates at 65,534, so only the depth decides.
- **Not fixed, and no fix was tried.** A wider cost needs negotiation. Comparing unsaturated sums locally could select a descendant, whose reported cost is the same.
- **Test:** `TestRouteAvoidsABackupLinkBehindFourOthers`, an expected failure.
