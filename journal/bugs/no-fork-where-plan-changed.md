# A job could not be forked or replayed at the step where its batch was changed

**Found by** an independent test of the operator's tools, at commit d97963f.

**How it showed.** A job was stopped at step 10, and resumed with another batch from there on. Once that checkpoint was
pruned, `fork --at 10` and `replay --step 9` exited 2: "global_batch ... can change only from step 11 on".

**Cause.** A rerun's ledger gets the commit of the step at which it ends, for the state that it records. Without the
`Start` entry before it, the job's own plan seemed to change a committed step.

**Fix.** Where the plan changed at that step, the state is handed over as a checkpoint's entry, which commits nothing.

| Option | Why not |
| --- | --- |
| Add the `Start` entry too | The program from before the change, which ran those very steps, would then be refused |
| Leave the commit out | If the earlier run failed, only the commit has that state, and the fork would go unchecked |

**Test.** `test_a_job_is_replayed_and_forked_where_a_resume_changed_its_batch`, in `tests/postmortem/test_reruns.py`.
It also shows that a wrong state is still refused.

**Cost.** None.
