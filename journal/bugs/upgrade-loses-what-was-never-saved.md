# An upgrade loses some data that 0.5.0 never saved

Narrowed. **Found by** an independent test of carried data.

**How it shows.** A long job of 0.5.0 resumed with exit 0, but without what its passes wrote to an anonymous `mmap`, an SQLite database in memory, its own log handler, or a table under another name. 0.5.0's own resume lost those too.

**Cause.** That checkpoint has no trace of such data, and [only some writes](upgrade-empties-a-dataframe.md) are sought in the source.

**Fix.** The first three kinds are rare, so a checkpoint of 0.5.0 lacks any that the program has, written or not. One that lies in a file, and a handler that keeps nothing, are spared. The leader knows from the ledger which release wrote a checkpoint, so later ones are not refused.

A write to a table is also followed through `y = x` and `for y in [x]`.

**What is left.** A table that the loop gets from a library's call or a container, and then writes to. The rule for the rare kinds would refuse each job that reads its data set from a DataFrame, and following every expression each that adds a column to a batch of it.
Likewise, a checkpoint of 0.6.0 has no trace of [a library's object that was changed by another name](library-object-by-another-name-restarts.md), and nearly every program has some such object.

**Test.** `test_so_is_any_data_of_a_kind_that_it_never_saved`, and the expected failure after it, in `tests/state/test_older_carried_data.py`.
