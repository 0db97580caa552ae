# A partition ended the job for the lack of a checkpoint that live agents had

**Found by** an independent test of the fix for [a cut-off spare](cut-off-spare-blocks-restore.md), which caused it.

**How it showed.** Two machines and two spares could not reach each other for over 10 time-outs. The job, whose initial state was unseeded, exited 4 with
"no machine has a sound checkpoint". A fork exited 1 at the same point.

**Cause.** The leader gave up checkpoints that were cut off, and planned to replay from the initial state. A member that found that state to be
another halted the job, though it cannot know what other machines hold.

**Fix.** Such a member now discards the state and reports a failed attempt. The leader halts only if no live agent has a usable checkpoint.
Otherwise it goes on trying those that are cut off. A fork never gives them up.

**Option that lost.** Never to give up a live agent's checkpoint is simpler, but a job that can begin again would wait for ever for a link that stays bad.

**Test.** The three tests of checkpoints that are cut off, in `tests/simulation/test_job_stories.py`.

**Cost.** The halt, where it is right, comes one roll call later. A job that waits in this way keeps its members while they reach each other, and needs
[one link](one-healed-link-is-not-enough.md) from them to a donor.
