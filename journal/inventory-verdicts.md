# Verdicts on the last untried problems, and on the weakened promises

These are for the code at ba8b2a9e. A verdict is by reading the manual and the journal, unless it names a run. A test that is merely named was not run for it.

## Known problems

| | Problem | Verdict | Evidence |
| --- | --- | --- | --- |
| N20 | Gaps in audits | **A limit,** which takes faulty hardware. Odd steps are rationed so that a `GradScaler`'s overflows stay cheap. The other gaps need work to be done twice that no audit repeats, or a second machine or holder | [The manual](../docs/audit.md) has all but one: with `copies=1` no piece is compared |
| N22 | `torch.compile` under torch 2.4 | **An open bug, with a wrong result.** The package allows that version, and does not refuse the two forms. No fix was tried, and it has no expected failure | [Its file](bugs/compile-options-depend-on-workers.md). `.ci/run` does not run `make test-old-torch` |
| N27 | A store's library draws random numbers | **A limit that no known store meets.** Only S3 is tested | The source of gcsfs 2026.12.0 draws its waits from the `random` module and looks the function up at each call, as [the fix](bugs/store-retry-draws-random.md) needs. Its dependencies and other stores were not read |
| N47 | An unwarned loss discards the step | **A limit, which costs time and no bit.** A sharded step frees its gradients as they leave, so nobody can send them again. The two long steps also had a replay each | [Sharding](../docs/sharding.md#faults-and-resizes), and [the run](large-target.md) |

## Unexplained events

| | Event | Verdict | Evidence |
| --- | --- | --- | --- |
| U1 | Agents fell silent at step 0 | **Still unexplained.** An overloaded host is the only guess with evidence. A failure now reports how long its tasks lacked cores | [Four trials](ci-side-by-side.md#the-first-minute-was-overloaded). No new one was made |
| U2 | A test with copies of a run failed once | **Still unexplained,** and its log is lost | It passed in ten runs then, and in one now on a loaded host |
| U3 | "A restored worker has no witness" | **A bug, mended** | [Its file](bugs/late-entry-retries-a-step.md), and `test_machines_that_enter_near_the_end_of_a_replay_cost_no_retry` |
| U4 | Five seeds of `holders` were not all traced | **Not seen again.** The messages have changed, so those runs cannot be repeated | Seeds 150 to 189 were run, and none failed. That alone is too few for a rate of 1 in 60. CI runs seeds 0 to 149 |
| U5 | A pool's coordinators lost their majority twice | **No promise was broken.** The pool recovered by itself, with the right bits. The cause was not traced, but it had four cores of a host with a load of 70 | [The runs](churn.md#not-mended) |
| U6 | Single long steps | **Still unexplained.** They cost only time, and nothing was timed again | [One of 18 s](streaming-gradients.md), [shorter ones](layout.md), and [the p99](release-figures.md) |
| U8 | 500 machines did not start | **Probably mended, and not shown again.** No coordinator has been killed at that size, and 1,000 machines have only been simulated | [One run each way](final-cluster-runs.md), and `test_no_process_talks_to_every_machine_in_a_step` |

## Promises that 0.5.0 weakened

None is restored in full. Nine hide a bug or leave one open. The names are those of files in [`bugs`](bugs).

| | What was weakened | Verdict |
| --- | --- | --- |
| 1 | "Never stopped on a guess" | **Hides bugs.** To refuse data that cannot be saved is needed, since nothing shows whether training depends on it. But `output-taken-for-a-lost-effect-rest` and `optax-hyperparams-taken-for-lost-effect` stop correct programs on a guess |
| 2 | Audits repeat calls | **A needed limit.** A repeat is how an audit works. `--audit 0` ends it, and a function that is given to `job.steps` gets none by default. **It leaves** `audit-advances-a-count-in-c` |
| 3 | A single change of the state is undone | **[Mostly restored](bugs/single-change-taken-for-a-fault.md).** It exits 4 again, unless it is one flipped bit, or lies in the last places of a piece's floats. **That rest is a wrong result,** `changed-piece-taken-for-a-fault`, which looks just like the fault |
| 4 | A lone survivor costs a replay | **A needed limit.** Nothing else shows a change that the survivor made alone. Such a job [saves more often](../docs/failures.md#when-one-worker-is-left), so a kill costs about 30 s if the state is small |
| 5 | `join` returns the first state | **Needed,** so that what a program takes from the state before its loop is the same after a resume. **It leaves** `skipped-loop-has-one-state`, `hidden-skip-exports-by-subprocess` and `skip-overwrites-export-of-zero-first-weights`, which spoil exports, and two false stops |
| 6 | Exceptions to "the same command resumes" | **Needed.** An agent's arrival [must not undo a stop](bugs/30-late-spare-resumes-a-stopped-job.md), a stranger's checkpoint can hold calls, and no process can take on a hash seed that Python drew. **It leaves** `harmless-data-needs-a-seal` |
| 7 | A shrink exits 2 for a rank's own data | **Needed,** or that data would be lost in silence. **It leaves** `pool-waits-for-a-keeper`, whose wait now has a limit |
| 8 | One ledger needs `adopt` | **A needed limit.** A commit needs only a majority, so one ledger cannot show that it has them all. A folder with no history may be a lost mount |
| 9 | A host with no leader exits 69 | **Needed,** since a host that missed the end would hold its allocation for ever. **It leaves** `late-seat-host-misses-a-stop` |
| 10 | Full disks end the job after ten minutes | **A chosen limit.** Every commit is safe, and the replay that a fault would cost stays bounded. A pool keeps trying |
| 11 | SIGTERM to one host need not stop the job | **A chosen limit.** It is how a machine gets notice. `samestep stop` still stops the job with a checkpoint |
| 12 | `replay`, `fork` and `load_state` refuse more | **Needed limits.** A replay runs the folder's program, on one machine, and a fork must not build on a state that nothing has compared. `load_state` gives such a state by its number, with a warning |
| 13 | A large checkpoint is a listing | **A chosen limit.** [Blocks](checkpoints-as-blocks.md) let machines share the writing. `export` gives the one file |
| 14 | The program goes with the checkpoints | **A needed limit,** for `replay` and `fork` from a shared folder alone. [Security](../docs/security.md) says so |
| 15 | More disk and memory | **A cost.** The further checkpoints are those that replays and reviews begin from. The manual's bound now counts all six |
| 16 | A sharded job covers for no late machine | **A needed limit,** as for N47. By `Cover.covers_late`, covering would cost more than most waits |
| 17 | Three new stops | **Needed limits.** A timing looks like any other sum that differs, and one rank's equal copy leaves its other names on the old array. Hosts with other arguments [may be another job](bugs/two-jobs-taken-for-one.md), and that refusal is now wider |
| 18 | Four known issues became limits | **It hid bugs.** The README again lists `lost-pass-counts-as-replayed-rest` and `unseen-data-lost-at-resume` as issues, and names `plain-python-keeps-hash-seed`. Functions that differ only in a file or in native code still get mixed sums with no error. That part of `named-functions-agree-on-the-sample` is argued to be past mending |
| 19 | `torch.compile` under torch 2.4 | **Hides a bug:** the rest of `compile-options-depend-on-workers`, as in N22. Jagged tensors raise, so they give no wrong result |
| 20 | Three worse figures | **A cost, not restored** and not timed again. [Earlier figures](earlier-figures.md) has those for stragglers and S3 |
