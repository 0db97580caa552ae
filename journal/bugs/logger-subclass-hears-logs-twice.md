# A program's own logger hears rows twice (open)

**Found by** an independent test of [the fix that carries its attributes](logger-subclass-forgets-its-best.md), which caused it. That fix is kept, since its bug lost a model.

**How it shows.** A subclass of `WandbCallback` appends to a list in `on_log`. After a resume the list has the steps 1, 2, 3, 1, 2, 3, 4.

**Cause.** A new rank 0 sends all rows again, since the library may have lost them, and the list is restored too. One method serves both.

**Not tried.** To send the old rows only to the library's own method would lose what the subclass adds to them.

**Test.** An expected failure, `test_a_loggers_own_list_has_each_row_once`.
