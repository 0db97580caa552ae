# The large target on real machines

**The questions.** The target needs 15 machines of 16 GiB, which is twice what one host has. So only real machines can say:

1. Does a machine stay within 16 GiB at 1.6 billion parameters and 288 slots, from the start through a checkpoint?
2. Which waits and time-outs break when a state takes minutes to move and a step takes a minute?
3. How long is a step over real links, and what do a notice, a loss and a newcomer cost at that size?
