# A takeover during a subscriber's backlog gave two starts and an end

- **Found by** a model tester of the announcement core.
- **How it showed:** A subscriber that was reading a table of 10,000 names at 2 Mbit/s during their takeover got `Active, Active, Ended`, and lacked about half of the live names for good.
- **Cause:** A takeover waited in a queue of its own, so that its end and start were adjacent. The scan, or an index that had been reused, could output the start before that queue had output the end.
- **Fix:** [A takeover is an ordinary end and an ordinary start](../takeover-gap.md). The queue is deleted, so one set says what a subscriber has.
- **Test:** `TestStartsAndEndsAlternateAndConvergeWithAnyBacklog`, a seeded property test of each encoder and the event stream.
- **Cost:** A slow subscriber gets all ends of a large takeover before its starts, so its gap lasts as long as its backlog.
