# A table that the loop fills began empty after an upgrade from 0.5.0

**Found by** an independent test of upgrades.

**How it showed.** Each pass had `history.loc[len(history)] = ...`. The job was stopped under 0.5.0, resumed under this version, and exited 0 with 9 rows of 20. A `threading.local` and a `ContextVar` lost their sums too.

**Cause.** 0.5.0 neither saved nor named such a change, so its checkpoint passed for whole.

**Fix.** `older.unseen` names those into which the source of the loop, or of a function that it calls, writes. A checkpoint of 0.5.0 lacks them. This version's checkpoint of such a program always states its version.

**Test.** `test_a_write_that_it_could_not_see_is_named`, and the one after it.

**Cost.** Such an upgrade needs `--recover origin`, even if that line had not yet run.

**What is left.** A write by a method with `inplace=True`, or under a name that is neither a function's variable nor its parameter, is not seen.

**An attempt that failed.** Without that stated version, this version's own job was refused if it stopped before its first write.
