# `eval_on_start` stopped a callback that has a `state_dict`

**Found by** an independent test of the Trainer.

**How it showed.** The job exited 4 at step 0, and blamed code between `join` and the loop.

**Cause.** The evaluation ran there, and the callback changed the job's state.

**Fix.** It runs before `join`, in the stock order of events.

**Test.** tests/trainer/test_trainer_meddling.py, with `saved_baseline`.

**Cost.** Such a program must seed its weights. A worker that has built others exits 2, and names the callback.
