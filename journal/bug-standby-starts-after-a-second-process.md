# A standby starts between a relay's two incarnations (open)

- **Found by** an independent model tester of the core.
- **How it showed:** After two processes of a relay had overlapped, a name with a standby at another relay restarted twice: in 3 of 20 runs, and in 8 of 8 with links of 80 ms.
- **Likely cause:** The second process ends the first one's publications, and the standby starts before their new IDs arrive.
- **Fix:** None was attempted.
- **Test:** `TestStandbyElsewhereDoesNotStartDuringTheRestartAfterASecondProcess`, expected to fail.
