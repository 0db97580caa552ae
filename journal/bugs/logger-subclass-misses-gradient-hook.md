# A logger's `on_pre_optimizer_step` was never called

**Found by** an independent test of ordinary scripts. 0.5.0 called it, so the round's fix of the loggers caused this.

**How it showed.** A subclass of `TensorBoardCallback` that logs gradients had none of its 40 calls, and the job exited 0.

**Cause.** `Reporters` stands in for the loggers among the callbacks, so the search for a reader of gradients did not meet them.

**Fix.** That search, `listener`, looks through the stand-in. So do the refusals that use it.

**Test.** `test_a_logger_is_shown_the_gradients`.

**Cost.** Such a job takes the slower loop, as one with any other reader of gradients does.
