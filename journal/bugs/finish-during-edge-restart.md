# A viewer lost the last lines if its relay restarted as the publisher finished

- **Found by** two independent model testers, of the operator's tools and of the clients.
- **How it showed:** The input of `publish` ended while the viewer's only relay was down for 0.3 s, after a drain or a crash. `subscribe` printed 50 of 100 lines and logged no loss.
- **Cause:** A table has no ended publications, so the restarted relay did not know the origin, and refused each request for the last frames. The client took the publisher for unreachable.
- **Fix:** For 20 s after its start, a relay passes a client's request for the last frames of an unknown name to each synchronized peer in turn. Only a peer's end notice or delivery report counts as a departure, so an unreachable publisher causes no error. A peer's request starts no search, which rules out loops.
- **Test:** `TestInputThatEndsDuringARestartOfTheEdgeReachesItsViewer`, with `TestRestartedEdgeReportsNoLossForAnUnreachablePublisher` as a control.
- **Cost:** In those 20 s, up to one SUBSCRIBE per peer for each such request. Viewers with the same start group share the search. The wire format is unchanged. An independent model tester measured two cases, with one run each. With 2,000 ended names of an earlier release, the transit relay used 2.1 s of CPU time instead of 0.6 s. With 2,000 live names, frames resumed 2.0 s after a partition instead of 1.1 s.
- **Still open** if the restarted relay is the only transit relay: the viewer's relay then never learns of the departure. `TestInputThatEndsDuringARestartOfTheOnlyTransitRelayReachesItsViewer` is expected to fail. A fix needs recent ends in the initial table, which was not attempted. A relay also starts no search if the name has another publication.
- **Also open** if the origin runs `de8415a` or `moq-relay`: that tester's viewer silently lacked 60 to 70 of 400 frames, a loss that predates the fix. `TestInputThatEndsAtTheSecondReleaseDuringARestartOfTheEdgeReachesItsViewer` is expected to fail. No test covers `moq-relay`.
