# A deeply nested state crashed the loop

**Found by** an independent test of suspected bugs in the interface.

**How it showed.** `join` accepted a trie 250 deep, and the loop then ended in a `RecursionError`. At 400 it was
said to contain itself.

**Cause.** Each walk of the state had its own limit, which was Python's recursion limit divided by the frames that
it took for a level.

**Fix.** The walk that all others follow counts levels, and refuses more than 220 by name. That is what the deepest
walk, at four frames a level, can do with room to spare.

**Test.** `test_a_state_may_be_nested_up_to_a_limit_and_is_refused_past_it`, in `tests/state/test_odd_values.py`.

**Cost.** A state between 221 and about 240 deep used to run, and is now refused.

**What failed.** Walks without recursion were considered and not tried: `json` has the same limit.
