# A job cannot be forked or replayed at the step where its batch was changed

This bug is open. It was found by an independent test of the operator's tools, at commit d97963f.

## How it showed

A job is stopped at step 10, and its script is edited to change the batch from step 10 on, as
docs/data.md allows. It finishes, and the checkpoint of step 10 is pruned. Then `fork --at 10`, or
`replay --step 9`.

Expected: exit 0, as one step before and one step after, which are the controls. The script is the
job's own, and gives all of its steps.

Got: exit 2, "global_batch was 12 when this job last ran ... It can change only from step 11 on".

You can hit it if you fork at the step where a resume began a new phase or batch size, after that
checkpoint has been pruned.

## Cause

`postmortem/rerun.py` adds the commit of step 10 to the cut ledger, without the `Start` entry that
came before it. So the job's own plan seems to change a committed step. By the code, a new phase
does the same.

## Test

`test_a_job_is_replayed_and_forked_where_a_resume_changed_its_batch` in
`tests/open/test_operator.py` asserts the right behaviour, and is marked as an expected failure.
