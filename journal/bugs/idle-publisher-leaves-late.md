# A large publisher loses names after a crash of its relay

- **Found by** a model tester.
- **How it showed:** after a crash, up to half of a Go publisher's 100,000 names ended for 1 to 3 s.
- **Cause, traced:** the leases expire 4.1 s after the crash, and the next relay needs 1.2 s to apply 100,000 moves. The client left after 2.8 s.
  Its timeout of 2 s began with its own first unanswered packet, which an idle client sends 0.5 to 1 s after the relay's last one.
- **Fix:** a relay pings its publishers at each tick, so their timeout begins with the first missing ping. It follows the last interval between two packets, because an overloaded relay pings less often.
- **Cost:** an idle publisher reconnects after an outage of about 2 s, as one that sends frames always has. It used to keep its session for up to 2.75 s.
- **Tried:** input turns of 16 KiB instead of 64 KiB kept the next relay's ticks on time, so that it did not shorten the leases by 0.75 s. They read about 15% fewer names per second in one run, and were not needed.
- **Tests:** `TestIdlePublisherLeavesACrashedRelayInTimeForALongTable` in `test/faults`, and `TestSilenceOfAPublishersRelayCountsFromItsFirstMissingPing` in `client`.

A move still costs the next relay about 10 µs per name, so a table that is large enough does not fit into the rest of the lease.
