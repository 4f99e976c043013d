# The runbook rolled back in the order that it forbids

- **Found by** a model that compared the documents.
- **How it showed:** The rollback replaced the edges first, so each gateway then restarted as 0556bc2 among edges of that release, which overloads it.
- **Cause:** The command reused the list of the upgrade.
- **Fix:** It reverses the list.
- **Test:** `TestRunbookRollsBackTheGatewaysFirst` runs the page's block and checks the order. A complete rollback of 600 relays was not run.
- **Cost:** None.
