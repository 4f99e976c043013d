# Memory layout
With Go maps, 600 relays on 32 cores took 22 s and 431 core-seconds for 40,000 names, and had false ends.
With a name index, an arena, sorted member lists and 64-byte publications, they took 6.6 s and 153 core-seconds, and passed (two tiers, one run).
A change of parent still sends ID lists, so its cost grows with the origin's names.
