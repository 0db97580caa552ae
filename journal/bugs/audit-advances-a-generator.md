# An audit advances a generator that only the step function reads

**Open.** It was found by an independent test. Such a program breaks the third rule, but had the same bits in each run without faults.

**How it shows.** The step function scales its gradient by `next(scales)`. With audits, also those that `balance` brings, each repeat takes one more value. The job exits 0 with another model than under `--audit 0`, and logs nothing.
If the value changes at an audited step, the job exits 4 instead, or suspects a sound machine.

**Cause.** Audits end if the step function changes carried data that the loop uses. What only the step function changes and reads counts as a cache.

**Test.** `test_an_audit_leaves_a_generator_that_only_the_step_function_reads`, in `tests/open/test_faulty_hardware.py`. It gives `--audit` and no `balance`, under which slots move by timing.
