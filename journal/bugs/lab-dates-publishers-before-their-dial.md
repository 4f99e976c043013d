# The lab took timely takeovers for false ends in a preload with a connection per publisher

- **Found by** two runs with 2 million subscriptions on 16 hosts, whose 123,068 and 179,642 false ends began in the cold table.
- **How it showed:** 30 idle relays with 10,000 names, 2% of standbys and `--dedicated-publishers` had 3,908 false ends. No lease expired, and each of those ends was a takeover within 0.9 s of the newer claim.
- **Cause:** The lab recorded all preloaded `publish` events at once, and then dialed 100 publishers per core and second. A rival that it dialed over 8 s later counted as live all that time.
  The runs on 16 hosts had 2% of standbys and tables of 20 and 45 s, which fits. Their histories were not kept. [Later runs](../lab-production-scale.md#after-the-fixes-for-false-ends) still had false ends beside a host that lost over a third of its CPU time.
- **Fix:** Such an event is issued, and recorded, when its turn to dial has come. The checker is unchanged. A publisher whose handshake a busy relay refuses still counts as live.
- **Test:** `TestPreloadIssuesDedicatedPublishersAtTheRateOfItsDials`.
