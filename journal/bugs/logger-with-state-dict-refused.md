# A logger's subclass cannot have a `state_dict` (open)

**Found by** an independent test of the Trainer. 0.5.0 has it too.

**How it shows.** The job exits 2 at step 1, since the logger "is not in the job's state". Without the two methods, its attributes are carried and the job is right.

**Cause.** Loggers run on rank 0 alone, so they cannot be in a state that all ranks must share. The guard does not know that.

**Why it is open.** No fix was tried.

**Test.** An expected failure in `tests/open/test_early_loggers.py`.
