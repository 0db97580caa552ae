# After a stop that came during a commit, the resume replayed all since the last periodic checkpoint

**Found by** the trial of `deploy/slurm.sh` under Slurm: a job that had stopped at step 2,694, with a checkpoint, resumed from step 0.

**How it showed.** The stop saved its own step and not the one before, from which a resume proves its workers. The bits were right.

**Cause.** The leader decides on that earlier checkpoint when it closes a step, and on the stop when it opens the next. A request could come in
between, and was carried out at once if the state happened to have been digested in that step, as a small one is in every step.

**Fix.** Such a stop takes one more step.

**Test.** `test_a_stop_that_comes_during_a_commit_is_resumed_with_one_step_of_replay`, in `tests/simulation/test_checkpoint_stories.py`.

**Cost.** That step.
