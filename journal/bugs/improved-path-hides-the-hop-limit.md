# An origin forgot the hop limit when its path improved

- **Found by** running each recorded schedule with 250 further seeds: `general-32831384` failed with 13 of them, and passed its own 40 by chance.
- **How it showed:** In a line of 0.9 s that had just come up, the relay behind the hop limit started a name after 3.2 to 4.1 s.
- **Cause:** An origin asks for routes of fewest hops itself if its first path from some relay is at the limit. If that path came over a shortcut and a faster one followed, it no longer counted as the first, and the request had to cross the line twice.
- **Fix:** Any path counts that has never worsened, since a count to infinity begins with a loss. 0 of 400 seeds fail. The open schedule `general-42002537` had the same cause: 12 of 400 before, and 0 of 3,000 now. The other causes of K90 remain.
- **Test:** `TestOriginRequestsFewestHopsAfterItsPathHasImproved`
- **Cost:** None was measured.
