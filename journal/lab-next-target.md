# The next target: 2,000 relays and 250,000 broadcasts

## The question for several machines

What is the first limit of `production-2000`? A quarter of it, which is a sixteenth of the work, takes 15 of 32 cores. The full size needs about 240, so only a cluster can show
whether a limit of the design comes before that of the CPU time.
