# A memory emergency never ended

- **Found by** an independent model tester of access and limits.
- **How it showed:** With 1,300 viewers at 256 MiB, an established publisher lost all frames for a minute, and the relay reported `ready`.
- **Cause:** Packets were dropped above 76% of used memory, but sessions were closed only above 65% of live memory. Fragmentation can exceed that difference.
- **Fix:** The guard also closes sessions when two collections that began above 72% have not reached 70%. A relay that refuses sessions for memory reports `short_of_memory`.
- **Failed attempt:** Shedding only from 76% still left a gap of 4.7 s.
- **Test:** `TestEmergencyEndsIfFragmentationCausesIt`.
- **Cost:** The relay kept about 1,050 of the viewers, and the longest gap was 0.8 to 1.8 s in four runs. At that limit its core stays fully used.
