# An origin of the first release drops a standby (open)

- **Found by** an independent model tester as a lead, which a model developer reproduced on relay processes.
- **How it shows:** Two sessions publish a name at one relay of `0556bc2`, and the newer one leaves. In 12 of 18 cases, half of which had a cut of the standby's link, it had not returned 12 s later.
  A mesh of that release alone has the same count. All 18 standbys returned if the newer publisher was at another relay, or the origin was current.
- **Cause:** `replacePublication` in that release keeps one local publication per name. It ends the older one and does not tell its session.
- **Not fixed, and no fix was tried.** Only that relay has the session, and it has forgotten the name, so no other relay can restore it.
  A publisher would have to watch its own names and announce them again, which needs a grant to subscribe.
- **Test:** `TestStandbyAtTheSameOriginOfTheFirstReleaseReturns`, an expected failure.
