# A pass that hangs in a survivor's replay misses no deadline (open)

**Found by** an independent test of the leader. 0.5.0 has it too.

**How it shows.** Three of four workers die, and the new rank 0 hangs in a replayed pass. It is replaced only by the rule for silence, after 30 deadlines.

**Cause,** from reading. `_all_in_a_pass` compares two counts, where it means two sets. The survivor has a state, and another rank is in a pass.

**Why it is open.** No fix was tried.

**Test.** An expected failure in `tests/open/test_hung_replays.py`. It is not strict, since a loaded machine may miss that short deadline for another reason.
