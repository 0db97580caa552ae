# A job waited for a cut-off checkpoint although a link to it had healed

**Found by** reading [the fix before it](partition-gives-up-live-checkpoints.md), and shown in the simulator.

**How it showed.** Three members had no checkpoint, and were cut off from the three spares that had one. The program could not begin again.
When one of the nine links healed, the job went on failing for 6 of the 9 choices of that link.

**Cause.** Every view named the same donors, and the first members each asked a fixed one. All of those links had to work.

**Fix.** Such a view names one donor, and one member fetches the state for all. The leader takes the link that failed longest ago, so each has a turn.

**Test.** `test_one_link_to_a_checkpoint_that_is_cut_off_is_enough`, in the simulator. It was not run on real processes.

**Cost.** If one link of many works, finding it can take an attempt for each. A state that comes from a lone spare takes one more hop to the second member.
