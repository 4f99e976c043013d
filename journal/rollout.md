# One command for an upgrade

## Problem

The runbook had four Bash blocks and two hand-written lists. It replaced one relay at a time (30 relays in 54 s), and one dead, unrelated edge stopped it.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is a peer's admin server? | On the host of its link, at the seed's port; or a template; or a list | Stating it on the wire: 7e914c8, which is the build to find, does not. |
| Has a relay been replaced? | Its uptime is less than that of the observed process would be. | Its version: builds without Git information all report `(devel)`. |
| Is a batch safe? | No member carries transit, and all pairs, members included, stay within 16 hops. | Removing the members from the graph: they stop at different times, so one that still runs could be cut off. |
| How is that computed? | Bit rows, one pass over the links per hop. 600 relays with 22 links need about 130,000 word operations per hop. | The searches of `mesh`, 8 million steps per candidate. They are the reference in a random test. |
| Which batch? | Greedy, so maximal but not maximum; planned again before each batch | A stored plan, which one dead relay invalidates |
| Where do clients go? | At most 25% of a tier around any relay restart. | A share of the whole fleet, which can be all edges of one region |
| What survives a kill? | The deploy commands, which write to files. Their process IDs are saved, and the next run waits for them. | A lock that they inherit: a relay that a command starts would hold it for good. |

A kill between the start of a batch's commands and the saving of their IDs can make the next run start a second command for those relays.

## Runs

One each, with `scripts/lab-rollout`, on two tiers, from 7e914c8 to 7b3ce789 or a commit just before it, on a shared host of 32 cores.
**The target, 600 relays up and back without a violation, was missed.**

| Relays, broadcasts, clients | The command | The mesh |
| --- | --- | --- |
| 30; 1,500; Go package; 2 cores | Up in 44 s, with a kill, both storms and a dead edge. Back in 78 s. | No false end and no lost frame. 8,144 duplicated frames and 42 `name_reappearance`. |
| 600; 40,000; the lab's own | Aborted: the script resumed before the killed process had released its lock. | 7e914c8 alone had 305,120 false ends in its preload of 31 s. |
| 600; 10,000 with storms of 1,250; the lab's own; `--max-batch 100` | 573 edges in 77 s, with a kill, both storms and a dead edge, and 17 gateways in 67 s more. The next two did not become ready, and it stopped. The rollback had not completed a batch when the run was ended. | No violation until 113 s, when a gateway lacked a name for 4.2 s. From the last batch on, 170 link suspensions a second for 145 s, at a load average of 860: 6.9 million false ends and 4,526 stale names in all. |

- The third run is a lighter workload than `rollout-release`, which keeps the full one. Its collapse is untraced. The batch that began it had only two gateways.
- One `name_reappearance` was traced. The restart of a move from 7e914c8 reached the observer 22 ms after the publisher had ended the name, and the real end 57 ms later. The checker excuses 10 ms.
- In 6 of 12 batches of the third run, a few new relays stayed `synchronizing` for about 20 s or more instead of 3 s. An unverified guess: they await names of an origin that restarted in the same batch.
- In the first run's rollback, 4 of 9 batches took 12 s, which matches the synchronization timeout of 7e914c8.

## The question for several hosts

Does a rollout of 600 relays with the default batches cause a restart or a violation if each relay has the CPU time that it asks for?
One host of 32 cores cannot tell: a batch of 137 edges needs about 100 core-seconds within a lease, and the steady mesh leaves about 10 cores.
