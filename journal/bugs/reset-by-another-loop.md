# Sessions that shared a source address were reset

- **Found by** the runs with 2 million subscriptions. An origin with 3,008 publishers had 9,000 sessions after a minute.
- **How it showed:** Clients got a stateless reset from a relay that had not restarted, and dialed again. The relay kept the old sessions for 30 s, pinged them, and then refused handshakes as full.
  Names ended falsely while their publishers were refused. It needs a relay with several cores, and several connections from one socket.
- **Cause:** A client can send the datagrams of several connections as one segmented message, and a network card can join them. The kernel selects the socket by the first datagram.
  The other loops did not know those connection IDs, and all loops have the same reset key.
- **Fix:** A loop passes such a datagram to the loop that its ID names. With 2,000 publishers at one relay with three loops, a run had over 1,200 resets and 1,428 false ends before, and none after (one run each).
- **Rejected, by reading:** Without `UDP_GRO` the kernel splits a local message only after it has selected the socket. To drop the datagram instead would lose two thirds of such a client's acknowledgements.
- **Wrong guesses:** That only saturated hosts were the cause, and that the CPU budget refused the handshakes. The earlier model of one host gave each relay one loop, and so could not show it.
  Three causes of a refusal had the same text, and now each has its own.
- **Test:** `TestSessionsThatShareASourceAddressAreNotReset`
