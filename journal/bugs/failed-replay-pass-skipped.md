# A replayed pass that failed on a new rank was skipped

**Found by** the simulator, in seed 42095266 of `job`. It has not been shown on real processes.

**How it showed.** Six ranks ran five steps. After an outage and several bad links, seven replayed from step 0, and rank 6 failed in the first pass. The next
view began from the checkpoint of step 1, and did not list that pass as cut short. The failure itself was logged, and the six first ranks had ended that pass.

**Cause.** A failed pass only ruled out the live states. At a new step that is enough, since every checkpoint is older. In a replay a later
checkpoint may come within reach, and the recovery took it.

**Fix.** The view that follows records the pass, in `View.failed_pass`. No restore begins after that pass until a commit or a later checkpoint shows
that the job is past it. It has to be in the ledger: an agent forgets the failure on entering that view, and the leader would
then leave the view at once for the later checkpoint.

**Test.** `tests/simulation/test_failed_pass_stories.py` tells it as a story, also with an outage before the pass has run again. Both failed before the fix.
