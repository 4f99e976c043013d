# Batching a relay's wake-ups

## Problem

In `uneven-storm`, 574 edges spent four fifths of the relays' CPU time in slices of 0.14 ms with cold caches, while the 26 gateways waited for a core.

## First result

One run with the seed 5203, without the pause near a deadline: the p99 of the starts fell from 3,137 to 410 ms, and that of the clean ends beside them from 648 to 271 ms.
