# Under `--recover origin`, a worker could run a step's body twice

**Found by** an independent test of suspected bugs in the core.

**How it showed.** A program kept a generator for each slot outside `state`. One of three machines died in step 0, the job
shrank, and it exited 0 with another model.

**Cause.** A new view keeps every worker that is at its first step, and runs the body again if the worker's slots have changed.
That mode promises to rebuild what is outside `state`, and the first run had already drawn from the generators.

**Fix.** In that mode no process gets a second order to run one step. It is replaced instead, and so the job replays from its
first step. The rule is in `Assignments.assign`, where every such order is made.

**An attempt that fell short.** The first fix replaced such workers only on entering a view that starts from a checkpoint. The referee
was given the rule, and 1,000 `job` seeds were run with the mode forced on. Four still failed: under `balance`, a new leader
can deal the slots otherwise, in a view that goes on from live workers.

**Tests.** `test_under_recover_origin_no_worker_computes_step_0_twice`, and the referee's rule in every seed.

**Cost.** One more view in such a recovery. With both `balance` and this mode, a change of leader may cause a replay.
