# A cut-off spare was named as a donor in every view

**Found by** an independent test of the cluster under load and faults.

**How it showed.** A machine was replaced for its links. When every worker then died, about 30 views in 50 s failed to fetch the checkpoint from it.

**Cause.** Every live agent that listed the file was a donor, and links were forgotten once a step had passed.

**Fix.** [Bad links are remembered](../bad-links.md), and the checkpoints of a spare that has one to a member count neither for a restore nor as a reason to end a replay.

**Test.** `test_a_machine_that_was_replaced_for_its_links_is_no_donor`, and a planted bug in the simulator's `links`. The test's first form only asked for the job to end, and passed on the old code, which can get out by swapping machines. It now reads the view's donors.

**Cost.** The replay may start from an older checkpoint. If such a spare has the only one, the job tries it for 10 time-outs, and then replays from the initial state.
