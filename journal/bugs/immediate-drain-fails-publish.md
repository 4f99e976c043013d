# `publish` fails after a drain of 0 s

- **Found by** an independent model tester of the operator's tools.
- **How it shows:** `publish` reconnects and delivers every line, but exits with 1 and "incomplete delivery" in 6 of 6 runs.
- **Cause:** The client confirms its earlier groups with three round trips after GOAWAY. With `drain-timeout = "0s"` the relay closes the session together with GOAWAY, so the client cannot know that they have arrived.
- **Failed attempt:** The relay ended the broadcasts at once, but kept the session for up to 1 s until the client had confirmed its groups. 24 of 24 runs among current relays exited with 0 and had every line.
  But the relay then acknowledged frames of an ended publication, which an earlier release discards after 0.5 s. An independent model tester found viewers behind one that lacked 4 to 21 lines while `publish` exited with 0, so the change was undone.
- **Not tried:** To end the broadcasts only after the confirmation. They would no longer end at SIGTERM, which is the purpose of that setting.
- **State:** Open. The default drain is not affected. `TestPublishSucceedsAcrossADrainWithATimeoutOfZero` is an expected failure.
