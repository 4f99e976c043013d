# A retried refusal could leave a log without a result

- **Found by** the media simulation, once it had pauses, refusals and the calls of the Go package.
- **How it showed:** After code 7 within 5 s of a restart, `Subscribe` hung if the log had been completed, and returned nil without the log's rest if the next answer was another log.
- **Cause:** The retry announced the publication again, and assumed that this resumes the log.
- **Fix:** A refusal after the log's end is final. Any other counts as `unknown` until the log is resumed, and a later log of the publisher fetches its rest.
- **Test:** `TestRecordedSchedulesOfSubscribeCalls`.
- **Cost:** None known.
