# Wrong gradients from a trusted machine were committed

**Found by** an independent test, in which the program planted the fault.

**How it showed.** From step 30, one machine's gradients were 1,024 times too large. The job exited 0 with a wrong model.

**Cause.** Only a new worker's slots were computed twice.

**Mend.** [The audit](../audit.md). In the case `wrong-gradient-unseen`, step 30 is now checked whole, a spare takes the machine's place, and no wrong step is committed. A job with neither
`balance` nor a sharded pool still needs `--audit`.

**Tests.** `test_a_machine_that_multiplies_one_element_by_1024_is_kept_out_before_any_commit` and its neighbours, in `tests/audits/test_audited_jobs.py`.
