# `Shutdown` just after a crash of the origin does not use a fallback (open)

- **Found by** an independent model tester of the clients.
- **How it showed:** The origin was killed for good, and the input of `publish` ended 0.5 s later. The last 10 of 20 lines did not arrive, and the command failed. With 4 s between the two, they arrived through the fallback.
- **Cause:** The client ends its names at once, before it has noticed the crash. Viewers look for the frames of an ended name only at its last origin.
- **Considered, not built:** Confirm the session before the end, and otherwise move first. That delays each end by a round trip. The move comes 2 to 3 s after the crash,
  when distant leases may have expired, so the name could start again after its publisher has left. An announcement's promises rank above a loss that is reported.
- **Built and dropped:** If frames were pending and the relay had been silent for 0.4 s, `Shutdown` waited for its answer or for the next session, up to 3 s after its last packet.
  In a new mesh that delivered the frames of calls 0.6 and 1.5 s after the crash without a restart, also with a distant fallback or 20,000 names, but not those of a call after 0.1 s.
  With version 0.3 as the fallback or as the viewer's relay, the name started again after the call in 5 of 6 runs on processes, and in 0 of 6 without the change. The client cannot know the versions on a route.
  A fix needs a publication that serves frames and is never announced, which is a new message for all relays.
- **Test:** `TestShutdownJustAfterACrashOfTheOriginDeliversThroughAFallback`, an expected failure.
