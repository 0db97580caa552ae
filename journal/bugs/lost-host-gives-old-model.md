# A lost leader's folder gave an old model

**Found by.** An independent test of the operator's tools.

**How it showed.** The leader's host died with one entry that no follower had, and the others
finished the job. Through that host's `--dir`, `load_state` gave step 0 of 24, and `verify` said
that the copies differed.

**Cause.** The shared history was preferred only if it repeated all of the folder's ledger, the
uncommitted entry included.

**Fix.** A ledger's last entry gives way to the shared history, which has only committed ones.

**Test.** `test_a_lost_leaders_last_entry_gives_way_to_the_shared_history`, in
`tests/postmortem/test_verdicts.py`.

**Cost.** None.
