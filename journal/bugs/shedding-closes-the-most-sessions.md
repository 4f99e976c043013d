# A shortage of memory closed the credential with the most sessions

- **Found by** a model tester, as the last step of `large-frames-from-peer`, `churn-closes-other-tenants` and `sparse-object-ids`.
- **How it showed:** A credential with one or two sessions caused the shortage. The relay closed up to half of all sessions at a time, beginning with another tenant's 40.
- **Cause:** The order was by sessions per credential, and the amount a fraction of all sessions. Among heavy sessions, it went on to those of other credentials.
- **Fix:** [Order and amount are by bytes per credential](../shedding.md).
- **Tests:** internal/transport/clientlisten/shedding_test.go.
