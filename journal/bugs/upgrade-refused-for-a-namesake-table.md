# An upgrade was refused for a function's own table

**Found by** an independent test, on real processes. CI then met it too.

**How it showed.** A long job of 0.5.0 exited 2 if a function wrote to a local table with the name of a global one.
In CI, `test_a_table_that_is_only_read_is_not_carried` failed in every whole run, and passed alone.

**Cause.** a3fd976c matched names, and ignored scope. In CI the namesake was in another test's file, which the harness hid from three readers of a program's source, and not from the other four.

**Fix.** `older.unseen` follows a function's variable or parameter to what it is given. A new table is no longer named, and a table that is written under a parameter's name now is. Where the source does not show the origin, the name counts as before. The harness hides other tests from all readers.

**Test.** Eight more cases of `test_a_write_that_it_could_not_see_is_named`, of which five were seen to fail. CI's failure was reproduced by collecting the whole suite and running that one test.

**Cost.** None measured.

**An attempt that was dropped.** Following every name in the given expression would have refused `row = {"a": table.mean()}; row["b"] = 1`.
