# One kill stopped a job of two workers that guarded `job.checkpoint`

**Found by** an independent test with random kills. It came with the recording of `../lone-survivor.md`, so no release had it.

**How it showed.** Each pass ran `if not step.replayed: job.checkpoint("best")`. After a kill of rank 0 the job could exit 2, with
"the calls of `job.checkpoint` differ". That took between 1 and 14 kills.

**Cause.** A named checkpoint compares the states, which usually begins a new recording. But if rank 0 dies between its vote and the commit,
its copy of the state goes with it, and the older recording goes on past the name. In the replay the new worker skipped the guarded call,
and the survivor's recorded run voted with the name.

**Fix.** A run loses its names when it is recorded. Its step is committed, so the names have been compared, and a replay takes them from the ledger.
The last pass, which no commit has followed, is new to both workers and is still compared. No other fix was tried.

**Test.** `test_a_guarded_name_stops_no_replay_for_a_lone_survivor`, in `tests/simulation/test_checkpoint_stories.py`.
On real processes, the job that showed it then survived 99 kills in three runs.

**Cost.** A new worker that makes other calls in those replayed passes is not refused. They save nothing.
