# Requests for fewest hops kept a large mixed mesh from getting its table

- **Found by** the project's own runs of `production` with 0556bc2 as half of 600 relays. It was a regression of an unreleased fix.
- **How it showed:** four of five runs had no table after 20 to 90 s, two of them on 32 cores. The fifth had 7.2 million false ends.
- **Cause:** a relay requested routes of fewest hops if only paths of 16 links delivered stamps. Stamps do not cross the first release, so they take such detours beside short routes.
  Counters showed requests for 141 origins, against none before, and about a million replaced claims a second.
- **Fix:** the rule applies only if stamps follow the route.
- **Failed attempt:** the early request for a slow, deep path was suspected first, and now waits until the origin has names. The flood remained.
- **Tests:** `TestStampsAtTheHopLimitCauseNoRequestForFewestHopsBesideAShortRoute`, `TestDeepPathOfAnOriginWithoutNamesCausesNoEarlyRequestForFewestHops`.
- **Result:** one run of 180 relays on 5 cores had no request and passed. Earlier ones had requests for 4 to 17 origins. With 600 relays, three runs had their table in 9 to 13 s.
