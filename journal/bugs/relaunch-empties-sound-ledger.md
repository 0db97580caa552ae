# A relaunch emptied a sound ledger, so that a sound majority elected nobody

**Found by** an independent test of the core.

**How it showed.** With a shared folder, a leader's host was killed with one entry that no follower had. When it
was launched again beside one other coordinator, the job waited for the third for good.

**Cause.** The fix of `failed-start-strands-dir` sets a ledger aside if it differs from the shared history only by
entries that decide nothing. An uncommitted last entry passed for those.

**Fix.** A ledger is kept if only its last entry differs and the shared history goes on there with the same run,
that is, with no halt before and no take-up after. The election then overwrites that entry.

**Test.** `test_a_lost_leaders_last_entry_does_not_cost_it_its_vote`, in `tests/launcher/test_histories.py`.

**Cost.** None. A leader that is lost with the very first entry of a resume still starts empty.
