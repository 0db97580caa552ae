# The new rule refused ordinary numbers

**Found by** an independent test of an earlier fix.

**How it showed.** `history[key].append(x)`, a helper that adds to its argument, and a copy of a `state_dict` no longer resumed in a new home.

**Cause.** The rule wanted the loop to name the last key, knew a helper's write only by its parameter, and allowed only keys that the loop spells.

**Fix.** A key that the loop does not name counts as its dict, a helper's writes count for its arguments, and names within `state` may be keys. A stranger can choose some of those names, as they can all of `state`.

**Test.** `test_the_loops_own_numbers_need_no_seal`.

**Cost.** None.
