# A link stayed on an address that a reload had removed

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** After adding a peer's new address and then removing the old one, the link still used the old one.
- **Cause:** The relay asked whether any entry led to that relay ID, not to the session's address.
- **Fix:** It compares the addresses.
- **Test:** `TestLinkLeavesARemovedAddressOfAPeerThatHasAnother`.
- **Cost:** That link reconnects once.
