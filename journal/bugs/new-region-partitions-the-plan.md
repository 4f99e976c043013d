# A new region in `plan` partitioned the others

- **Found by** a model tester of the fleet.
- **How it showed:** `lon` was added to `fra` and `nyc`. Both plans had the same links between those two, but 20 of 20 broadcasts ended.
- **Cause:** The new plan reversed which end dials. One region closed its links at once, and the other read the source 4.5 s later. A change of gateways has the same gap.
- **Fix:** A relay with a source closes a removed link only after `source-interval` and a lease. For relays of 0.4, `--base` also keeps the dialing end of each link that stays.
- **Not chosen:** a direction that depends only on the two names, which would reverse half of the links of every stored plan once.
- **Test:** `TestLinkOutlastsItsEntryInTheSource`, `TestNewRegionReversesNoLinkOfTheBase`.
- **Cost:** A removed link stays for about 10 s. `deny-peer` still closes one at once.
