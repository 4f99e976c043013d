# One silent publisher ended the other names of its origin at the first release

- **Found by** the simulation, with the seed 42400582.
- **How it showed:** A relay of 0556bc2 ended a live name for 1.1 s, with 200 of 200 seeds.
- **Cause:** A blocked stream held back the withdrawal of another name, whose publisher was silent. One proof covers all claims on a chain, so that claim stopped the proofs of all.
- **Fix:** A relay stops using a claim once the live set calls it silent and the stamps are 500 ms past its evidence. It withdraws it, and its proofs cover the rest.
- **Test:** `TestRecordedSchedulesPass/general-42400582`.
- **Cost:** None measured.
