# A spare's options pruned the job's checkpoints

**Found by.** An independent test of the cluster under load and faults.

**How it showed.** A new leader heard a spare that lacked `--keep-checkpoints 1000` before any
member, and the job deleted 9 of its 12 checkpoints.

**Cause.** What to keep was worked out from the options that the roster had just then, and cached
until the next entry.

**Fix.** The history works it out, from the options in the committed view, and only at a commit, a
checkpoint or the finish. So a refused resume with other options prunes nothing either, which it
used to. See `../deleting-needs-proof.md`. Whose time-out a leader uses before it has heard a member
is unchanged, and costs time at most.

**Test.** `test_a_spares_options_delete_nothing`, in `tests/simulation/test_checkpoint_stories.py`,
and `test_a_refused_resume_prunes_nothing`, in `tests/interface/test_kept_checkpoints.py`.

**Cost.** None.
