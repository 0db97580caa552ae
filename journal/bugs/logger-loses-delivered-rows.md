# A logger lost rows that it had been given

**Found by** an independent test of the Trainer.

**How it showed.** After one kill of rank 0, an offline W&B run lacked 10 of 16 steps.

**Cause.** A row counted as delivered while the logger had it only in memory.

**Fix.** A new rank 0 first sends the earlier entries of `log_history` again. TensorBoard, which flushes each row, is left out.

**Test.** `test_a_logger_that_keeps_rows_in_memory_gets_them_again_after_a_kill` in tests/trainer.

**Cost.** Rows may repeat.
