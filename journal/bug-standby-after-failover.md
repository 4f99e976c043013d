# A standby is missing for 5 s after a failover (open)

- **Found by** a model audit, and reproduced by an independent model tester.
- **How it showed:** The newest of three publishers leaves, the second goes silent, and the subscriber's relay drains. `Watch` lacks the name for about 5 s.
- **Cause:** The next relay announces the second publication until its lease expires. The client has seen that one end, and may not show it again without new evidence.
- **Fix:** None. Two were rejected without being built. Replacing a silent publication early would restart it in a cut of 2.5 s, which the guarantees exclude. Showing it again would be a reappearance. A fix needs a publication per subscriber, for frames too, and a new message from the client.
- **Test:** `TestStandbyStartsInTimeAfterAFailover`, an expected failure.
