# A resume forgot `eval_on_start`

**Found by** an independent test of the Trainer.

**How it showed.** A callback lost its first `eval_loss` at a resume, and the job stopped at another step.

**Cause.** Only a process that began at step 0 evaluated, and a change before the loop is not carried data.

**Fix.** Every process makes that evaluation, on the job's first weights. A first attempt always made it before `join`, and so had to refuse listening callbacks if the weights had no seed. Such a program now evaluates after `join`.

**Test.** tests/trainer/test_trainer_meddling.py, with `baseline`. Also `test_eval_on_start_has_the_jobs_first_weights_in_every_process_with_no_seed` in tests/trainer.

**Cost.** One evaluation at each start of a worker.
