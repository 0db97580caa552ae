# The program's own logger lost its attributes, and wrote over its best model

**Found by** an independent test of ordinary scripts. 0.5.0 has it too.

**How it showed.** A subclass of `TensorBoardCallback` kept `self.best`, and no variable held it. After a resume it saved a worse model over the best, with exit 0.

**Cause.** Any callback with a base in `transformers.integrations` was kept from the search for carried data.

**Fix.** One with a class of the program's is searched like any other callback.

**An attempt that failed.** That alone restored W&B's `_initialized` in a process with no run, which crashed. A process now clears that flag before it begins its loggers.

**Test.** `test_the_programs_own_logger_keeps_its_attributes`, with TensorBoard and W&B. Other loggers were not run.

**Cost.** Loggers run on rank 0 alone, so such attributes are that rank's own data, and its loss costs a replay.

**A second independent test** set `best` in `on_train_begin`, which came after the restore and undid it. A program's own logger now begins before the loop. It also showed that such a logger's list has the rows twice that a new rank 0 sends again. That is [mended](logger-subclass-hears-logs-twice.md).

**A third** showed that a new rank then lacked the list that it was to be given. So `on_train_begin` of such a logger now comes on every rank, as in the stock Trainer.
