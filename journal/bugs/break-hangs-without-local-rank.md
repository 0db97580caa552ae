# A `break` replayed for ever without `LOCAL_RANK`

**Found by.** An independent test of the Python interface.

**How it showed.** A script set `LOCAL_RANK` to -1 and later broke. The job made 354 views in 30 s,
and never ended.

**Cause.** The worker read that variable to decide who keeps a copy of the state, and nobody did.

**Fix.** No copy is kept: every worker waits at the `break` with its state. The test also showed
that `os.environ.clear()` before `join` made each worker start a job of its own. The link to the
agent is now taken from the environment before the program runs.

**Test.** `test_the_job_ends_where_the_program_leaves_its_loop`, in
`tests/interface/test_leaving.py`.

**Cost.** None. A machine no longer holds a second copy of the state after a `break`.
