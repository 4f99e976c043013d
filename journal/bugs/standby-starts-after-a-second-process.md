# A standby starts between a relay's two incarnations (open)

- **Found by** an independent model tester of the core.
- **How it showed:** After two processes of a relay had overlapped, a name with a standby at another relay restarted twice: in 3 of 20 runs, and in 8 of 8 with links of 80 ms.
- **Cause:** The second process ends the first one's publications, and the standby starts before their new IDs arrive. In the test, the name ends 0.5 s after the second process has started, and the standby starts 0.2 s later, while the first process has no link.
- **Fix:** None was attempted. Until the first process returns, its peers see what they see after a crash and a restart. A wait for it would delay the standby after every such crash, and a longer overlap would outlast it.
- **Test:** `TestStandbyElsewhereDoesNotStartDuringTheRestartAfterASecondProcess`, expected to fail.
