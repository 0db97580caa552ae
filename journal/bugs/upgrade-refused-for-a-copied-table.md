# An upgrade was refused for a helper that wrote to its own copy

**Found by** an independent test of [the fix that follows variables](upgrade-refused-for-a-namesake-table.md), which caused it. It was never released.

**How it showed.** `if not inplace: t = t.copy()` came before the write, and a long job of 0.5.0 exited 2 for the caller's table.

**Cause.** Every value that the variable ever had counted.

**Fix.** The last assignment before the write decides. If that makes a new table behind an `if`, only the name counts.

**Cost.** A helper that writes in place on the other branch is not seen, as [before](upgrade-loses-what-was-never-saved.md).

**Test.** A case of `test_a_write_that_it_could_not_see_is_named`, which failed before.
