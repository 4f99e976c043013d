# A data race in the mock of moq-relay failed CI

- **Found by** the race detector, in `go test -race -parallel 4 ./internal/relay`.
- **How it showed:** `TestGroupsThatOvertakeAForeignRestartAreNotForwarded` failed with a race report. The product was not involved.
- **Cause:** The mock read a route's label without its mutex, and three restart tests change that label during a subscription.
- **Fix:** The mock reads it under the mutex.
- **Test:** The same command.
- **Cost:** None.
