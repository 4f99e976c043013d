# After a second process, a standby displaced a newer publisher

- **Found by** an independent model tester of the routing fixes, before any release had it.
- **How it showed:** A second process ran briefly under a relay's name. Subscribers then stayed on that relay's standby, although the newer publisher had not left.
- **Cause:** The surviving process gave each publication a new ID above all of its siblings.
- **Fix:** A publication with a newer live sibling gets a random ID between its old one and that sibling's.
- **Test:** `TestStandbyStaysOneAfterASecondProcess`.
- **Cost:** That ID is checked only against the table, so by chance it can repeat one that ended over 10 s ago. If no ID is free between the two, the standby still becomes the newest.
