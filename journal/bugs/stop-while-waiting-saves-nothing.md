# A stop saved nothing while the job waited for a machine

**Found by.** An independent test of the cluster under load and faults.

**How it showed.** One of two machines fell silent, and `stop` returned with only the first
checkpoint, though the other machine had the state.

**Cause.** A stop that met a wait between two views halted at once.

**Fix.** The survivors get a view of their own, which compares and saves the state as any stop does,
and runs no step. The view also lists the job's whole set of machines, so that neither a resume nor
a new leader takes its size for the job's. Nothing is saved if the survivors are in a replay, or
under `--recover origin`, where a resume could not use it.

**Test.** `test_a_stop_that_finds_a_machine_missing_saves_the_survivors_state`, in
`tests/simulation/test_checkpoint_stories.py`, and
`test_a_stop_saves_the_state_while_the_job_waits_for_a_machine`, in
`tests/interface/test_kept_checkpoints.py`.

**Cost.** A new last field of `View`. `load_state` gives the last step, but the resume still replays
from the checkpoint before, since it must prove itself on a step. To spare that, the survivors would
have to run one under other ranks.

**What failed.** Saving during the roll call needs no view, but has no votes, so nothing would have
compared the state.
