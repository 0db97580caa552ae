# The journal

Each file here records one design decision: the problem, the options with their numbers, and why one won. A file describes the code of its day, so [the manual](../docs/README.md) is the word on today's.
[`bugs/`](bugs) has a file for each bug, and [`experiments/`](experiments) the trials and the designs that lost or are not merged.

## Ten to read first

| Decision | Why it matters |
| --- | --- |
| [The main job](main-job.md) | What is built, and the number that judges it |
| [The order](order.md) | Any step's records follow from its number, with no table |
| [The order of a sum](sum-tree.md) | Why placement and retries change no bit |
| [Our own ledger](own-ledger.md) | What etcd's model of faults leaves out |
| [One recovery path](one-recovery-path.md) | Every fault ends in a roll call and a view |
| [A restored worker proves itself](proofs.md) | How a wrong restore is caught |
| [Saving carried data](saving-carried-data.md) | What becomes of variables outside `state` |
| [A sharded step](sharded-step.md) | Why the update comes before the commit |
| [The simulator](simulator.md) | How the protocol is tested |
| [Where the time goes](where-the-time-goes.md) | Both targets on real machines, beside their limits |

[The growth round](growth-round.md) says where the work stands.

## Data and its order

- [The block order](block-order.md)
- [Slots that change at a step](changing-slots.md)
- [Sizing and checksumming Parquet and Arrow blocks](columnar-blocks.md)
- [What a Parquet or Arrow value becomes](columnar-values.md)
- [A damaged index](damaged-index.md)
- [Lanes for mixtures and phases](dealt-lanes.md)
- [Indexing a corpus in a store](indexing-in-a-store.md)
- [Mixtures](mixtures.md)
- [The order](order.md)
- [Phases: changing the data without moving the past](phases.md)
- [Loading that runs ahead](prepare.md)
- [Read errors that pass](read-errors.md)
- [The index and the reader](reader.md)
- [Telling tokens from headers](token-headers.md)
- [Telling tokens from masks, and from tokens of another width](token-types.md)
- [Windows across files](token-windows.md)
- [Which files are the corpus](which-files.md)

## Sums and the network

- [A path of its own for bulk data](data-path.md)
- [Direct exchange, or rounds](exchange-schedule.md)
- [The job finds its own schedule](finding-the-schedule.md)
- [Where a step's time goes on a flat network](flat-step.md)
- [Slow is not broken](full-links.md)
- [Results with no copy](held-results.md)
- [A C kernel for the sum and its checksum](kernel.md)
- [Thousands of keys, however they are called](keys-in-any-order.md)
- [The last machine of a real step](last-machine.md)
- [Three hundred keys in one step](many-keys.md)
- [Reductions meet by their whole spec, and a stall is explained afterwards](matching.md)
- [Keeping many senders from flooding one receiver](pacing.md)
- [Compressing chunks](packing.md)
- [A real training step at 512 workers](real-step.md)
- [Zero copies that a program cannot corrupt](shared-memory.md)
- [Sharing a sum among threads, and what overlap cannot hide](sharing-a-sum.md)
- [Who owns each slice](slice-owners.md)
- [Waking up: the event loop, spinning and pinning](small-steps.md)
- [The order of a sum](sum-tree.md)
- [Votes go up a tree](vote-tree.md)
- [Votes at a thousand machines](width.md)

## The ledger and its coordinators

- [Telling the shared folder from its mount point](anchors.md)
- [One order for all sets of coordinators](epochs-of-seats.md)
- [Whose folder is it?](folders.md)
- [A job's id, options and program in the ledger](job-identity.md)
- [Telling two histories apart](one-history.md)
- [Why the ledger is our own, and not etcd](own-ledger.md)
- [A pool that runs its own coordinators](pool-coordinators.md)
- [Replacing a coordinator while the job runs](replacing-coordinators.md)
- [A run is an entry in the ledger](runs.md)
- [The ledger's copy in the shared folder, and what is built on it](shared-history.md)
- [A sound leader stays](sound-leader.md)

## Faults, pools and churn

- [No retry repeats what has just failed](bad-links.md)
- [Standing in for slow ranks](balance.md)
- [What a survivor's replay costs, and one way to catch up](catching-up.md)
- [A bad hour on one host](churn.md)
- [How a machine enters a sharded job](entering.md)
- [Entrants: a ready newcomer has slots in the next step](entrants.md)
- [A worker that a signal has stopped gets a machine's time-out](paused-workers.md)
- [Going on without one machine](followers.md)
- [Leaving with notice](leaving-with-notice.md)
- [Comparing a lone survivor](lone-survivor.md)
- [What a change costs when steps are long](long-steps.md)
- [No job finishes on passes that only one process has run](matched-passes.md)
- [Moving slots sooner, and with one slot for each worker](moving-slots.md)
- [A newcomer that no step waits for](newcomers.md)
- [One recovery path: call the roll, then append a view](one-recovery-path.md)
- [A pool, and who may come into it](pool.md)
- [A restored worker proves itself](proofs.md)
- [A run without faults restarts nothing, and one exact way to recover](recover-origin.md)
- [A refused resume changes nothing](refused-resume.md)
- [Roles, dealings and changes: a lost machine should cost only its own work](roles-and-dealings.md)
- [Dealing again within a step](dealing-again.md)
- [What a fault costs the running step of a sharded job](sharded-losses.md)
- [Slots in lots](grain.md)
- [The redesigns on real machines](real-machines.md)
- [Changing the machines without a roll call](changes.md)
- [A checkpoint that churn has made overdue](overdue-checkpoints.md)
- [The ranks compare their states before the step that saves](pauses.md)
- [A pool chooses how often it saves](checkpoint-period.md)
- [Running a pool from its store's URL](running-a-pool-from-its-url.md)
- [Slots that move, and zones that nobody named](slots-and-zones.md)
- [Which spare may take a lost machine's place](spare-sizes.md)
- [The waits of the launcher, the leader and the agent](waits.md)

## State and checkpoints

- [A job that cannot save](cannot-save.md)
- [Taking checkpoints off the step's path](checkpoint-stalls.md)
- [Checkpoints as blocks](checkpoints-as-blocks.md)
- [Deleting needs proof](deleting-needs-proof.md)
- [Finding drift within 64 steps](drift.md)
- [The first state and the last state in `join`](first-and-last-state-in-join.md)
- [Restoring who is who](identities.md)
- [Keeping up the copies of a checkpoint](keeping-copies.md)
- [Moving a state as blocks](moving-blocks.md)
- [Object stores](object-stores.md)
- [A snapshot that depends on the state alone](pure-snapshots.md)
- [A rebuilt state counts once it has been compared](rebuilt-states.md)
- [Restoring more than values](restoring-more.md)
- [Restoring when the loop begins](restoring-when-the-loop-begins.md)
- [A checkpoint is tested by `samestep check`, and not by a shadow in every job](shadow-worker.md)
- [Saving, restoring and comparing the user's state](state.md)
- [A restore is whole, or is refused](whole-restore.md)

## Data outside the state

- [Assuming that the program has looked](assuming-a-read.md)
- [A job does not go on without data that it has named](carried-data.md)
- [Equal data comes from a live donor](donors.md)
- [A rank counts as a keeper before its first change](foresight.md)
- [Keepers: a rank that carries data never begins afresh](keepers.md)
- [The loop's end, and checkpoints by name](loop-end.md)
- [One rule for objects that are left out of the state](one-rule-guard.md)
- [Ordinary programs, tried against the guards and proofs](ordinary-programs.md)
- [What a program keeps outside its state](outside-the-state.md)
- [A ratchet for carried data](ratchet.md)
- [Carried data is saved, and no longer refused](saving-carried-data.md)
- [A restarted program that skips its loop](skipping-the-loop.md)
- [Watching each pass](watching-the-pass.md)

## Sharded state

- [A machine decodes each difference once](decoding-once.md)
- [Fresh pages set the large step's time](fresh-pages.md)
- [One arena, and room piece by piece](arena.md)
- [Rebuilding the large step](large-step.md)
- [Getting a sharded job's state back](getting-state-back.md)
- [Proving a resume on single slots](proof-by-slots.md), which was not built
- [The large target on real machines](large-target.md)
- [A sharded job lends its weights, and takes no snapshot](lent-weights.md)
- [A sharded newcomer reads from everybody, and proves itself first](weights-from-everybody.md)
- [A sharded job's newcomer follows while it compiles](warming-up.md)
- [Where the pieces of sharded state lie](placement.md)
- [What a sharded job's machine really holds](sharded-memory.md)
- [A sharded step: the update comes before the commit](sharded-step.md)
- [Sharding a torch optimizer](sharded-torch.md)
- [Sharding an optimizer that samestep does not know](other-optimizers.md)
- [A sharded optimizer's way in and out](moving-optimizers.md)
- [A sharded optimizer for a model on a device](sharded-on-a-device.md)
- [One budget for a sharded machine](one-budget.md)
- [A slow link in a sharded job](slow-links.md)
- [Gradients stream](streaming-gradients.md)
- [The tail on all cores, and whole weights on fast links](tail-on-all-cores.md)
- [The large step's tail, on real machines](the-real-tail.md)

## PyTorch, the Trainer, JAX and devices

- [Tensors on a GPU](devices.md)
- [JAX's trees](jax.md)
- [Locked and pinned memory](locked-memory.md)
- [One update for each machine](one-update.md)
- [Training ordinary PyTorch as it trains alone](ordinary-pytorch.md)
- [Doing DDP's job](pytorch.md)
- [Sharing an update without knowing the program](safe-sharing.md)
- [Compiled code, and sizes that come from a tensor's values](sizes-from-values.md)
- [Hugging Face's Trainer, as a mixin](trainer-mixin.md)
- [All that a trainer has is saved, read afresh, or refused by name](trainer-rule.md)
- [A Trainer's ranks share an evaluation's forward passes](shared-trainer-evaluation.md)
- [A state of many arrays, and a checkpoint beside many rows](many-arrays.md)

## Audits, evaluation and metrics

- [Auditing slots](audit.md)
- [Giving every committed step's metrics to the program](delivering-metrics.md)
- [Evaluation as a task farm](evaluation.md)
- [Hardware that computes wrongly: naming the machine, and what follows](faulty-hardware.md)
- [Metrics](metrics.md)
- [Keeping two functions out of one named evaluation](named-evaluations.md)
- [Evaluations: shared only by name, and stored in the ledger](stored-evaluations.md)

## Launching, and security

- [Keeping each edition of the program](editions.md)
- [One cipher for every link](encryption.md)
- [Stops on Kubernetes, and the Job's back-off](kubernetes-back-off.md)
- [`python train.py`, with no launcher](no-launcher.md)
- [Every worker runs the program that the job was started with](one-program.md)
- [Output, logs and open files](output.md)
- [Starting a job, and a replacement, sooner](quick-start.md)
- [What a connection gets without the secret](sealed-frames.md)
- [Starting workers: a template for two libraries, and no rehearsal](starting-workers.md)
- [How `run` and `launch` know that a job is over](supervisor.md)
- [Whose folder may choose the code that runs](trusting-a-folder.md)

## Measurements

- [The commands on a long job](command-times.md)
- [What the fixes cost](cost-of-correctness.md)
- [Figures of earlier versions](earlier-figures.md)
- [The last runs on real machines before 0.3.0](final-cluster-runs.md)
- [What a job needs: memory, disk and descriptors](footprint.md)
- [The main job, its target, and the first version](main-job.md)
- [The most agents on one machine, with a coordinator killed](most-agents.md)
- [0.5.0 beside earlier versions, and its goals](release-figures.md)
- [What is still slower than 0.3.0, and why](remaining-gaps.md)
- [Where the time goes, at full size](where-the-time-goes.md)

## Tests, reviews and the code's shape

- [The second bug round](bug-round-2.md)
- [The tests that changed after 0.4.0](changed-tests.md)
- [Running CI's stages side by side](ci-side-by-side.md)
- [Fault tests on real processes](fault-tests.md)
- [The growth round](growth-round.md)
- [An independent check of the promises](independent-check.md)
- [Verdicts on the last untried problems, and on the weakened promises](inventory-verdicts.md)
- [Laying the code out](layout.md)
- [Leads on shards, records and the Trainer](leads-of-models-and-records.md)
- [Leads on audits and lasting faults](leads-on-audits.md)
- [Leads on carried data](leads-on-carried-data.md)
- [Leads on pools](leads-on-pools.md)
- [The leads on saved state](leads-on-saved-state.md)
- [Leads on seats, stops and hosts](leads-on-seats.md)
- [Where the manual contradicted itself, or promised less](manual-contradictions.md)
- [A new user's trial](new-user-trial.md)
- [The outside check of 0.5.0](outside-check-of-0.5.0.md)
- [The outside check of pools and sharded state](outside-check-of-pools.md)
- [The promises of 0.7.0, checked under faults](outside-check-of-the-growth-round.md)
- [The outside check of the pauses](outside-check-of-the-pauses.md)
- [A sharded job, struck in each phase of a step, a save and a resume](outside-check-of-the-phases.md)
- [The outside check of the users' gaps](outside-check-of-the-users-gaps.md)
- [The code, read against the documents of Slurm, Kubernetes, s3fs and SQLite](reading-against-documents.md)
- [Checking resumes and forks from outside](relaunches.md)
- [The simulator, and what it found](simulator.md)
- [Did the work on correct programs make the source smaller?](source-size.md)
- [Keeping the quick tests under three minutes](test-time.md)
- [Three failed runs of the fault checker](three-failed-checks.md)
- [A trial of the Trainer and of JAX, from the manual alone](trainer-jax-trial.md)
