# A NaN metric made the leader record a checkpoint for ever

**Found by.** The project's own slow tests, before any release had the bug.

**How it showed.** A job whose last loss was NaN never ended, and its ledger grew to 245,000
entries.

**Cause.** The fix of `fresh-checkpoint-deleted.md` held an entry until an equal one was learned,
and the fix of `01-until-saves-unchecked-state.md` appended a held entry. One with a NaN equals
nothing.

**Fix.** Only one entry is on its way at a time, so any checkpoint that is learned is that one.

**Test.** `test_a_checkpoint_whose_metric_is_nan_is_recorded_once`, in
`tests/postmortem/test_verdicts.py`.

**Cost.** None.
