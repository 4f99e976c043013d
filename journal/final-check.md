# The recorded check of version 0.5

## At 600 relays

The question for one machine of 32 cores without other work: does a fault at a storm's peak, or a rollout from 0.4 with its rollback, give a wrong answer at full size?
