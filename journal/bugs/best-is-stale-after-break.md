# `load_state` gave an older "best" after a `break`

**Found by.** An independent test of the PyTorch connector.

**How it showed.** A pass named a checkpoint and broke. Inside the `with`, `load_state(run, "best")`
then gave the model of five steps before.

**Cause.** The name reached the ledger with the last vote, which was cast when the `with` ended.

**Fix.** The worker casts that vote at the `break`, and waits there for the job's end.
`../loop-end.md` has the design, and the options that lost.

**Test.** `test_the_job_ends_where_the_program_leaves_its_loop`, in
`tests/interface/test_leaving.py`.

**Cost.** The code after a `break` begins only once the last checkpoint is saved, as after a last
step.
