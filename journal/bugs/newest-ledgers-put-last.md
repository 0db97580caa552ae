# Readdressed hosts with the newest ledgers were put last, and a stale ledger was adopted

**Found by** reading, in an independent test of the operator's tools, and then reproduced.

**How it showed.** A job was killed while C's ledger was 40 steps behind A's and B's. It resumed with new addresses in the
order C, D, E, A, B, and went on from C's ledger with no word.

**Cause.** Only a coordinator's host checked for a lost majority, by names. Under new names it cannot know who is there.

**Fix.** The hosts that hold the ledgers can. One that has more steps than the leader exits 2 before its agent starts, if
most of the former coordinators are gone and no shared folder has the history.

**Test.** `test_a_later_host_does_not_give_up_a_ledger_that_is_ahead`, in `tests/launcher/test_former_hosts.py`.

**Cost.** A lost leader's one uncommitted step can cause the refusal too. This check alone did not hold back a job that had
enough machines without those hosts, or did not list them: see `unlisted-ledgers-are-forgotten.md`.
