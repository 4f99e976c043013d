# Equal IDs at two origins lost a live name

- **Found by** an independent model tester of mixed meshes.
- **How it showed:** Of 40,000 names that started at two origins at once, 6 to 13 were missing for good after one publisher had left.
- **Cause:** The end applied to both publications, and was sent only to peers that held a claim. The live origin never learned of it.
- **Fix:** An end that does not come down the route is passed up it, and the origin mints a new ID. An end also ends each twin, since clients refuse that name and ID.
- **Test:** `TestEndOfAnEqualIDGivesTheLivePublicationANewOne`.
- **Cost:** Not measured. A transit relay of de8415a does not pass the end on.
