# An older file was put back over a right export

**Found by** an independent test of [the putting back of files](hidden-skip-overwrites-export.md), which caused it.

**How it showed.** Under plain `python` with no `with`, a second start exported the last weights, and the older file replaced them at the exit. A second start that raised after its export had the same under a launcher.

**Cause.** A second start kept files as a first one does, though it has the last state.

**Fix.** It drops the kept version of each file that it writes.

**Test.** `test_what_a_second_start_writes_with_the_last_state_stands`, and the reproduction.

**Cost.** None.
