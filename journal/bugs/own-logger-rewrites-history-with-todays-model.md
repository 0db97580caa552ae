# A logger's subclass logged today's model under every earlier step

**Found by** an independent test of the Trainer. It was a regression of [this fix](logger-subclass-hears-logs-twice.md), and was never released.

**How it showed.** A W&B subclass added a weight's norm to each log. After a stop and a resume, steps 1 to 8 each got a second row, with the norm of step 9.

**Cause.** An `on_log` that kept nothing was given the earlier rows, with the live model.

**Fix.** It is also marked if it can reach a model or an optimizer, uses an argument other than the log's own, names a running total of the trainer's state, or if what it can reach changes between two logs. The earlier rows then go only to its library's method.

**Cost.** The loss of such a logger's rank costs a replay. Rows that its library had not yet sent come back without the subclass's additions.

**What is left.** A reading of a clock or of the machine, such as the GPU's memory, is taken anew for an earlier row.

**Test.** `test_an_earlier_row_gets_no_value_of_today`, whose four cases failed before. The script that showed it passes.
