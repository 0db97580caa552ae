# A parent's ledger overwrote its fork's

**Found by** an independent test of the ledger and the disks.

**How it showed.** A fork was resumed on a host whose `--dir` still held the parent. The fork's two
ledgers of 136 steps became the parent's, of 16. Only then did `launch` exit 2, saying "Neither was changed".

**Cause.** Jobs were told apart by the digest of their first entry, which a fork shares with its parent.

**Fix.** All the settled entries are compared, and `samestep.origin` is gone.
[Telling two histories apart](../one-history.md) has the design, its cost and its one exception.

**Test.** `test_a_fork_holds_no_election_with_its_parent`, in `tests/launcher/test_histories.py`.
