# Open: routes stay longer than necessary after overload

- **Found by** the simulation.
- **How it shows:** Working routes are still longer than the best path at the end of 4 of 12 `severe-overload` schedules, and of `overload` 31. No subscriber sees a wrong answer.
- **Cause:** A route does not move while the relay or any peer is overloaded. In three traced schedules, announce traffic kept relays overloaded from the first fault until the check.
  In `overload` 31 that was over 60 MB, where loading the whole table takes 33 MB.
- **Failed attempt:** Moving one origin every 500 ms despite the overload cured three of the four, but made starts late in `overload` 31.
- **Test:** `TestSevereOverloadOnlyDelaysStarts` and `TestRoutesConvergeAfterOverload` are expected failures.
