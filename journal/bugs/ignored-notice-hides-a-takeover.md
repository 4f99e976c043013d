# A notice for the publisher's own move hid a later takeover

- **Found by** the media simulation's check of writers' results, in 2 of 200,000 schedules.
- **How it showed:** A viewer took a restart of its publisher for a takeover, and its query for the new publication was refused. Another publisher then took over. The viewer stopped early, and the writer's result was complete.
- **Cause:** A writer ignores a notice that names its own publication, because that viewer will find the same log again. The viewer sent no second one.
- **Fix:** A viewer that still reads the log at such a takeover asks for the head again, with a new notice. One that has already stopped counts as refused, which fails no publisher.
- **Test:** `TestRefusalAfterAMoveDoesNotHideThatAViewerHasStopped`.
