# Hosts that are lost or partitioned during a run

## The question for several machines

Do 1,000 relays with 120,000 names keep the promises when one real host disappears and another is partitioned in a storm? On 32 cores, `production-1000` saturates
the machine without any fault, and a host's loss can only be imitated there. The run uses 16 hosts of 8 cores, on which 7e914c8 still had 11 million late starts.
