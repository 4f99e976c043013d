# Evidence overtook ends that the origin had not read yet

- **Found by** an independent model tester of overload.
- **How it showed:** One of five overloaded rolling upgrades had a reappearance.
- **Cause:** By reading: a ping, or a start of another name, dated the whole session while an end waited in its announce stream.
- **Fix:** While that stream has a backlog, only evidence from before the backlog applies. A start dates only a session without other names.
- **Test:** `TestEvidenceDoesNotOvertakeABacklogOfAnnouncements`. The original case is too rare to confirm the fix.
