# A stamp renewed the live set of another origin

- **Found by** an independent model tester of the core.
- **How it showed:** A killed origin's names stayed for 7.5 to 7.9 s. In another case all live names of an origin restarted.
- **Cause:** A stamp message overtook the new binding of a reused set index, which the receiver still had bound to the previous set.
- **Fix:** For 60 s the stamps of a reused index use the control stream. Forget removes the binding, which protects against senders of de8415a.
- **Test:** `TestStampThatOvertakesTheBindingOfAReusedIndexRenewsNoOtherSet`.
- **Cost:** The names end after 4.1 s. In those 60 s a lost packet delays the later stamps of that set.
