# What a logger's subclass adds is lost with its library's buffer (a limit)

**What remains is a limit of the contract, and is not fixed.** The rows were only in a process that was killed. [The manual](../../docs/trainer.md#what-differs-from-the-stock-trainer) states it, and its test stays.

**Found by** an independent test of the Trainer. 0.5.0 has it too.

**How it shows.** A W&B subclass logs a running mean. After a kill of rank 0, the offline run lacks that column for the rows that W&B had not yet written.

**Cause.** Those rows were only in that process. The ledger has the Trainer's logs, but not what the subclass made of them.

**An attempt that failed.** Giving the earlier logs to the subclass again [counted each twice](logger-subclass-hears-logs-twice.md), or [logged today's model under them](own-logger-rewrites-history-with-todays-model.md).

**Not tried.** To record each call that the subclass makes of its library, and repeat those.

**Test.** An expected failure in `tests/open/test_early_loggers.py`, with a stand-in for the library.
