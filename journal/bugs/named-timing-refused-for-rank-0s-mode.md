# A named evaluation's timing is refused if one rank's model has another mode (open)

**Found by** an independent test of [the fix for models' settings](named-evaluation-mixes-models-settings.md), which caused it. 0.5.0 runs this program rightly.

**How it shows.** Rank 0 alone calls `model.eval()` or `wandb.watch(model)`. A named `job.evaluate` that returns a timing without `varying` then exits 2, though its function sets the mode itself, and the hooks only log. Without a timing, each rank computes every part.

**Cause.** A layer's mode and forward hooks count in the function's digest. So the ranks share no part, and their totals differ in the timing.

**Why it is open.** No fix was tried. The digest is taken before the function runs, and cannot tell what a hook does. The earlier fix stays, since its bug was a wrong sum with no error.

**Test.** An expected failure in `tests/open/test_objects_and_edits.py`.
