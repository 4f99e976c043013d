# A Watch that moves to a slow link ends the names that have arrived

- **Found by** a model tester, who saw it when the draining relay's neighbor restarted. It is open.
- **How it shows:** a table takes 10 s on a link of 160 kbit/s. After 5.3 s the `Watch` ends the 122 names that the next relay has repeated, and starts them again 2.5 s later. The restart of the neighbor makes no difference.
- **Cause, by reading:** the lease reports wait behind the table, and a pause of 250 ms in the input counts as the end of that backlog.
- **Tried:** nothing. A longer pause would delay the ends after a silent relay's last packet.
- **Test:** the expected failure `TestWatchThatADrainMovesToASlowLinkEndsNothing`.
