# A stop at a passed step took a name back

**Found by.** An independent test of the ledger and the disks.

**How it showed.** `best` was saved at steps 10 and 30. After `--until 10`, or a SIGTERM in a
replay, `load_state(RUN, "best")` gave step 10, and the next resume deleted the file of step 30.

**Cause.** A step that was saved again repeated the names that its old entry had, and the history
gave a name to whichever entry came last.

**Fix.** The history never moves a name to an earlier step, whatever an entry says, so old ledgers
read rightly too. A new entry repeats only the names that its step still holds, and a fork takes
only those. See `../deleting-needs-proof.md`.

**Test.** `test_a_stop_at_a_passed_step_does_not_take_a_name_back`, in
`tests/interface/test_kept_checkpoints.py`, and `test_a_fork_has_no_name_that_its_step_has_lost`, in
`tests/postmortem/test_rebuilt_states.py`.

**Cost.** In a run that was hit, `load_state(RUN, "best")` now raises if the true file is gone,
where it gave the wrong model. A replay through that step writes the file again.
