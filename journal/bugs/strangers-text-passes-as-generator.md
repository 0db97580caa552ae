# A stranger's text passed as a random generator

**Found by** an independent test of an earlier fix.

**How it showed.** A planted node of the kind `cuda` put a text into a number's variable.

**Cause.** With no GPU, `with_state` returns the saved state itself, and texts were allowed in any generator's state.

**Fix.** The state of torch's generators must be numbers.

**Test.** `test_a_planted_change_is_refused_by_name`.

**Cost.** None.
