# A program's own logger heard rows twice

**Found by** an independent test of [the fix that carries its attributes](logger-subclass-forgets-its-best.md), which caused it. That fix is kept, since its bug lost a model.

**How it shows.** A subclass of `WandbCallback` appends to a list in `on_log`. After a resume the list has the steps 1, 2, 3, 1, 2, 3, 4.

**Cause.** A new rank 0 sends all rows again, since the library may have lost them, and the list is restored too. One method serves both.

**Fix.** An `on_log` of the program's hears each log in its pass, like any callback, so a checkpoint has just what it has heard. The first log that changes anything which it can reach marks the logger, and that mark is carried.
A new rank 0 gives the earlier rows to an unmarked `on_log`. For a marked one they go to its library's method, if its code names `on_log`.

**Tests.** `test_a_loggers_own_list_has_each_row_once` and `test_a_subclass_leaves_no_gap_in_its_loggers_rows`.

**Cost.** Such a logger also hears replayed and lost passes, so TensorBoard's rows may repeat too. A marked logger's library gets the earlier rows without the subclass's changes to them.
An unmarked one costs two digests of what it reaches for each log, which was not measured.
