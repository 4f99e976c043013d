# A silent address of a host name delayed retries at the working one

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** With a silent IPv6 address, frames paused for up to 1.1 s instead of 0.14 s at a restart.
- **Cause:** The race neither returned nor repeated a refusal while another address was pending.
- **Fix:** It repeats failed addresses at each new resolution, every 650 ms.
- **Test:** `TestRaceReachesTheWorkingAddressWithinASecond/a_refusal_ends`.
- **Cost:** A refusing relay with such a name gets a handshake every 650 ms from each client.
