# 1,000 relays on 32 cores have false ends while their table loads

- **Found by** `relaymesh lab run production-1000 --family tiered --seed 446720`, with current relays alone.
- **How it showed:** One run had 51,843 false ends in its preload. A second, with builds running beside it, had 21,950, and later 8,043 stale names.
- **Fix:** None was attempted.
- **Test:** None.

## Cause

It is only partly traced, from the history and the logs of the second run.

- The false ends concern 8 origins. Two gateways account for 98%: `sydney-1` with 95 links (17,339), and `mumbai-1` with 75 (4,262).
- All names of each of the two ended within about a second, at 647 and 58 relays. None of the 8 origins ended its own names.
  That indicates expired leases, not takeovers or silent publishers.
- The peers of `sydney-1` suspended their links to it for up to about 2 s, and it then suspended 94 links itself. `mumbai-1` suspended only 3 at that time.

Why the gateways' stamps were late is unknown. A lack of CPU time is likely, but was not measured. The stale names were not examined.
