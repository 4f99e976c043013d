# The publication at a crashed relay outlived the end of its run

- **Found by** a model tester, by reading, and by the simulation: `ranks`, seed 685.
- **How it showed:** A publisher left its crashed relay, and ended the name at the next. The first publication started again 2.8 s later if the name had a standby. A standby that published the name again under the same hop ID stayed one.
- **Cause:** Nothing ends a publication whose origin has crashed. It lacked the gate of its run, and a new start counted as its move.
- **Fix:** An end gates all publications of the run. One that was not heard since an ended successor arrived is not continued.
- **Test:** `TestLostSessionDoesNotStartAfterTheEndOfItsRun`, `TestStandbyThatEndsItsNameAndPublishesItAgainTakesOver`.
- **Cost:** None measured.
