# A dial from a new port failed if another socket took that port

- **Found by:** Repeats of `TestDialPassesADeadFiveTupleAndReleasesItsPort` in 30 processes at once, where 1 of 360 failed.
- **Cause:** The probe released its port up to 2 s before the dial bound it again.
- **Fix:** It holds the port until just before that call.
- **Test:** The same, which now asks for the port in between.
