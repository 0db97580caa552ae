# A stale ledger is adopted if the hosts with newer ones are left out (open)

It is what the fix of `newest-ledgers-put-last.md` has left.

**How it shows.** A job with no shared folder is killed while C's ledger is 40 steps behind A's and B's. It is launched again
with new addresses on C, D and E, and goes on from C's ledger with no word. The 40 confirmed steps run again.
By reading, the same holds if A and B are listed, but the job has enough machines without them.

**Cause.** Under new names, a host cannot tell whether the other former coordinators are there. Only the hosts with the newer
ledgers can object, and nothing waits for them.

**Not fixed.** No further fix has been tried.

**Test.** An expected failure for the first case, in `tests/open/test_silent_results.py`.
