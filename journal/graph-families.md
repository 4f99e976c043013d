# Graph families

## Problem

The release was tuned on `regional`, in which no relay has more than 12 links and all regions have one size, and it failed on other shapes.

## Decisions

- Every family spreads its relays over the same regions, so that `wan`, `region` and `gateways` select something in each, and a
  scenario needs no variant per family. Separate scenario files per family were the alternative: 6 families times 15 large scenarios.
- In `flat`, `scale-free` and `dense`, nearly every relay has a link to another region. Taking all of them as gateways would make
  "six gateways" six arbitrary relays, so only the twelfth with the most links count.
- A small scenario names its relays and links. `--family` embeds that graph in the family's, instead of refusing to run it.
- `deep` has exactly 16 hops between its outer layers, so it leaves a relay no slack for a longer route with less delay.
- Each new variation draws from its own random stream. All the release's scenarios gave the same traces as before, byte for byte, with seed 3.
- The overload scenarios keep the workloads that first showed the failures, but run until 14 s after their last fault.
  They had ended before the 10 s in which starts must be on time again, so that limit could not have failed.
