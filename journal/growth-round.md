# The growth round

The aim is committed steps an hour, faults included. The known wrong results came first. This page says where the work stands, and [the index](README.md) leads to each decision.

## The goals

The redesigns have now [run on real machines](real-machines.md). **The bits held, and every goal there is missed by far.** One host had promised much more.
Lists of three are runs in turn with 17ffeaaf, on 32 cores of their own. Real machines' figures are single runs on busy hosts.

| Goal | Aim | 0.6.0 | Now |
| --- | --- | --- | --- |
| The large target, calm: steps an hour | 75 | 33 | **Missed:** 53 on the same machines, at 7e2f72ae. Later 44, on busier ones |
| Its bad hour | 50 | 18, on other hosts | **Missed:** 21, with a fixed pool's digests |
| On 15 machines | 38 | About 18 | **Missed:** 21, from two steps |
| The peak on 32 and on 15, calm; in the bad hour, GiB | 12 and 14 | 15.0; 15.5 | **Missed:** 14.5 and 14.4; 15.4 |
| A real pool of 128 under churn | 85% and 60% | 70% and 17% | **Missed:** 79% and 31% |
| A pool of 496 with its own coordinators | It runs | Not run | **It did not start.** The mend is untried there |
| A plain step of the stand-in, s | 48 | 60.5, 60.5, 59.7 | **Missed:** 49.2 in each |
| The stand-in with its events, s | 500 | 743, 713, 702 | **Missed:** 525, 524, 527. About 60 s of the gain come from where a checkpoint fell |
| `churn.py`, sharded: steps, seeds 621 to 623 | 80%, and over torchft's 65, 66, 62 | 54, 50, 55 | **Missed:** 62, 58, 60, which is 70% to 77% |
| `churn.py`, unsharded | The same | 55, 56, 55 | **Missed:** 63, 61, 65, which is 72% to 78% |
| [48 agents, a loss every 10 s](dealing-again.md); every 5 s | 80%; 65% | 42, 64, 60; 17, 43, 46 | 78, 81, 78; 68, 73, 77, at 8c01e9c4 |
| Beside FSDP2, in float32 | 2.5 times | 1.7 | **Missed:** 2.0 in two runs, with random tokens. In bfloat16 our step took 13 s, untraced, and the peer did not end |
| [An ordinary script under churn](donors.md), beside the tuned one | 95% | Not run | 97%, in two single runs before the donors' later checks |
| [A Trainer's evaluation](shared-trainer-evaluation.md), beside DDP's | 1.2 | 3.6 | About 1.0, where the forward pass is all the libraries' code |
| [20,000 arrays](many-arrays.md); a checkpoint beside a million rows | Linear; 1 s | | Met; **missed,** and the job names the remedy |
| [A quarter lost with the leader, and one more](changes.md) | Two steps and an election | | 1.5 to 2.2 steps, simulated |
| The busiest link, with one machine in 64 missing | 2.2 vectors | 2.93 | Met where [lots](grain.md) pay, counted |
| [A machine with a third of the link](slow-links.md) | A tenth of a step | | **Missed:** a sixth in four runs, and no gain in two |
| [Two hosts of a pool's own coordinators are lost](pool-coordinators.md) | Shorter | 52 s | 29 to 32 s, on a busy host |
| CI | 15 minutes | | **Missed:** 34, beside other work |
| The README; the manual | 800 words; 20,000 | | Met; not begun, and now 62,000 |

The main job with 8 workers took 10.6 ms for 10.2 with 4 KiB. With 64 MiB it took 50.4 for 46.9 in four runs, and 43.8 for 42.9 in six more on a quiet host.

### Next

1. **The width of a step that takes machines in.** From minute 29 of the bad hour, every step added two slots at once and took 150 to 330 s. Taking a newcomer in can cost more than it gives.
2. The senders' room on 22 to 28 machines, and the rate meter that misses a slow sender. Then the two pauses of each save, which cost 2 to 8 s each.
3. The pool of 128: sums that outlive a cover. The pool of 496 again.
4. The manual, the check of every promise, `make test-release`, and the release.

## The bad hour's mechanisms, and the users' gaps

| Work | Built | Not built |
| --- | --- | --- |
| Saves | [Pauses](pauses.md), so that a checkpoint counts a step sooner and a cover spoils no save. [A pool's own period](checkpoint-period.md). Shares that wait on the local disk | A resume with no replay: [single slots cannot prove one](proof-by-slots.md). A lost writer still costs the whole save |
| Losses | [Kept subtrees](sharded-losses.md), dead and hung holders, and placements that keep the width | Any keeping at the target's size, which lacks the memory. So a loss there still repeats the step |
| Resumes | [Weights first, each piece once, and last copies first](getting-state-back.md) | An unwarned halving still loses a piece 94 times in 100 |
| Newcomers | [Weights from everybody](weights-from-everybody.md). [Following while they compile](warming-up.md), for small weights: 0.8 s for 20.6 | One admission. That following is a further path |
| Users | [Several and other optimizers](other-optimizers.md), [their state](moving-optimizers.md), [a device](sharded-on-a-device.md), [a pool's URL](running-a-pool-from-its-url.md), [indexing in a store](indexing-in-a-store.md), [compiled experts](sizes-from-values.md), and a pool for Kubernetes | No GPU could be had, and nothing ran on Kubernetes or Amazon's S3 |

The source grew by 4,400 lines, to 100,600. Most of these changes have no figure by themselves from runs in turn.

### Wrong results

| Outcome | What |
| --- | --- |
| Mended | [The unaudited slot](bugs/a-cover-leaves-a-slot-unaudited.md). [The hang at a job's end](bugs/a-restarted-machine-never-enters.md). A library's object in a long container |
| New, and mended | Sharded optimizers that coupled tensors after a trial had passed them. Every update is now watched, so only 14 of 110 public ones are taken as they are, and 89 with an optimizer for each parameter |
| New, and still wrong | Such coupling through a file, native code, `getattr` or an earlier view |
| Narrowed, and still wider than in 0.6.0 | A donor gives no data that no search sees. An independent test lost one of 35 kinds of first change, a `threading.Event`. The closer check may take 3% of a step, where 1% was the aim |
| Still wrong | An expert's count that is never cleared; a guarded call; a cached path in native code; some paths from a rank; what an earlier release never saved |

### What they made worse

- A sharded job with `balance` replaces a sound worker that idles for a time-out in a late step, except on rank 0's machine. It then misses passes.
- With `balance`, mending a pass exits 4 if the step that failed on it had a pause. The message names a fork that works.
- New compiled jobs with a mask get other bits, and one took 5.2 ms for 2.5.
- Two correct programs now exit 2: one worker that grows with a name made from `seed + rank`, and one that prints a counting buffer in eval mode.
- The lease's signature binds neither job nor time, and lets a reader of the store guess at the secret.
- `churn.py`'s fixed pool makes about one step in 82 fewer.

### Their independent tests

| Of | What ran | Finds |
| --- | --- | --- |
| [Phases](outside-check-of-the-phases.md) | 127 kills and freezes at 17 points of a step, a save and a resume, and a compiled mixture of experts | No wrong value. The rule for hung workers killed a busy one, which is mended |
| [Pauses](outside-check-of-the-pauses.md) | 88 faults, 85 of them at a pause, and four pools of 0.6.0 | No wrong value. A save in every step and a filled disk are mended |
| [The users' gaps](outside-check-of-the-users-gaps.md) | New scripts for donors, optimizers, the Trainer and the store | Six wrong optimizers and a crash, all mended |
| The promises, at 3e69c06b | 17 jobs with 272 faults on one host, against serial NumPy. A lossy control was caught | No wrong value or hang. One machine had no slot for 450 steps, which cost nothing and is untraced |

The mend for wide pools has only its author's tests. Two checks are wider than they were, each with a second reader: the rule `smooth` allows a witness's proof and a late newcomer, and the dealings' referee excuses a returned body in a step with an unproven machine.

The whole CI ran twice. At e2d974e0 nine tests failed, which showed five faults of the product, among them [a pass taken for new](bugs/a-pause-unmarks-a-replayed-pass.md). At 1335dc47 one failed, which the last change of the source mends.

Until 603a13c3, the stand-in asked for its job's status from outside its own network. So it called an address on the host's network, where another program answered.

## The three redesigns

This part and those after it describe 33fa9d26 and earlier commits. The parts above say what has changed since.

| Work | Built | Not built |
| --- | --- | --- |
| Donors | [Equal data from a live worker](donors.md), also in replays and for data that the step function reads | A Trainer's shared evaluation, and the other gaps of speed. A Trainer script that reads its callback's attributes after training still replays |
| The large step | [Differences and the coder](large-step.md), [the arena](arena.md), [one budget](one-budget.md), [owners by link](slow-links.md), [lent weights](lent-weights.md), [one decoding](decoding-once.md), [the tail's threads](tail-on-all-cores.md) | One copy of the weights for several workers. Partial sums that outlive an attempt. The comparison with FSDP2 |
| Churn | [Roles](roles-and-dealings.md), [dealings](dealing-again.md), [changes](changes.md), [entrants](entrants.md), [overdue checkpoints](overdue-checkpoints.md), [no polling of the store](pool-coordinators.md) | One admission: members still read `behind` and `needy`. A cover in a step that saves still ends the view. `counts`, `loads` and placements still grow as the square. A hung worker without `balance` |

The source grew by about 4,300 lines, and less was deleted than the designs listed. The tail's threads, the lasting links and the changes have shown no gain in steps by themselves.

**A hung worker without `balance`** was left, by argument. The quick remedy is to replace a worker that idles, but a step function may rightly wait for a server, and a run without faults is promised no restart. A pause by signal would be a safe first case.

### What they made worse

- **A slot can go unaudited** under `--audit 1` with `balance`. [The bug](bugs/a-cover-leaves-a-slot-unaudited.md) is since mended.
- **A job can hang at its end.** See [the bug](bugs/a-restarted-machine-never-enters.md), which the CI found, and which is since mended.
- **A wider silent loss.** If a library's function or a callback first changes data on one rank alone, and that rank dies before a search, the change is lost. In 0.6.0 that held only for loops with no carried data, since a counter made every loss a replay.
  The aim was a limit of one pass. That holds for writes that the loop's source shows, [after a fix](bugs/a-first-change-waits-for-a-search.md), and not for these. It comes first in the work that remains.
- **Memory.** The stand-in's peak rose from 1.47 to 1.55 GiB, before a last fix. Small machines still pass their stated memory: 2.60 GiB of 2.56, and 856 MiB of 800, where 0.6.0 took 923. With 20 or 21 machines the large target now adds two slots at once, not four.
- The main job may be a little slower. With 8 workers and 4 KiB, four runs in turn took 6.9, 6.0, 6.1 and 5.9 ms, for 6.5, 5.6, 5.5 and 6.1. With 64 MiB they took 46.0, 43.2, 43.9 and 42.2, for 43.9, 41.1, 43.9 and 44.5.
  An earlier set on a noisy host had 16.4, 26.1 and 5.8 ms for 8.0, 12.5 and 6.4.
- A large buffer that the forward pass changes costs a retry at a worker's first donation.
- A replay takes machines in, so it can meet more faulty ones. Three at once halted a job with exit 4.
- The bound on an overdue checkpoint is missed in one simulated seed (24.6 s for 24), which has no test. One sharded pool under constant churn saved nothing for 40 s, untraced.

### Their independent tests

| Of | What ran | Finds |
| --- | --- | --- |
| Donors | 30 scripts through arrivals, notices and losses, of which 8 ran again after the last fix. About 2,700 seeds | Three ways to a wrong value, all new and mended: [a late checkpoint](bugs/a-late-checkpoint-vouches-for-a-copy.md), a rank's first change, and `print` to a buffer. Two needless replays |
| Churn | 25 runs with overlapping faults | No wrong value or hang. [A faulty newcomer beside a cover](bugs/odd-entrant-beside-a-cover.md) halted the job, which is mended |
| The large step | 14 runs with 75 faults on capped links, and 14 without, beside 0.6.0 | None. Faults were timed at random, so no phase is known to have been hit. Compiled models, stores and zones were not tried |

### The check of the promises

An independent check recorded jobs under overlapping kills, pauses, cuts, notices, arrivals and lost leaders, and compared them with serial NumPy. Most were pools, with and without `balance`, shards, carried data and their own coordinators.

| | First pass | Last pass |
| --- | --- | --- |
| Commits | 2cac8b3e, 155fb169 | 33fa9d26 |
| Jobs | 24 | 12 |
| Faults | 519 | 310 |
| Records | 146,495 | 68,582 |
| Wrong values | 0 | 0 |

Six more jobs ran under earlier recorders. A control with `--recover lossy` was caught.

Two runs of the last pass failed a check about time:

- `tests.promises.pool --seed 9321 --only notices` broke `smooth` twice. A late newcomer began a step again; 0.6.0 also broke that rule at arrivals. And a drain restarted the new rank 0, whose proof repeated a slot, as it did not in 0.6.0. The rule does not yet allow for that stated change.
- A sharded newcomer that was paused as it entered had no slot for 110 steps. The busiest worker had three slots either way, so that probably cost nothing. That job's end was not checked.

All ran on one host, with small states. Coded differences, stores, faulty machines and the cost of a fault were not checked.

### Tests and CI

**Changed tests** had a second reader. Two had been eased, and are restored: the churn of the overdue checkpoints' story, and the memory in the budget's test.
The referee had come to excuse every checkpoint of a replay. It now excuses only one that was open when the job went back, and that last change has had no second reader.
Still narrower: the long list's test no longer kills near a search, and only random seeds give a follower a checkpoint's snapshot.

The whole CI ran three times, beside other work. On the three patches it had one failure and a clash of file names. At d4a3786b it had ten failures, and each led to a change of a test or of the referee. At 33fa9d26, the last source, it found the hang, and the simulator's tests found the unaudited slot.

## Wrong results and lost commits

Each bug has its file in [`bugs/`](bugs). [A ratchet](ratchet.md) holds the corpus of carried data to its verdicts in 0.6.0.

| Outcome | Bugs |
| --- | --- |
| Mended | Commits that an earlier list of hosts dropped, and the new form with a reused address; an edited small input; a spoilt export; a newcomer's doubt, a suspect's own review and its metrics; a lost pass that counted as replayed; a stale rank; the self-test's clean-up; a library's object by another name; [data that began beside a follower](bugs/data-begun-beside-a-follower-is-lost.md), which was new |
| Refused by name | `SyncBatchNorm` and guarded collectives; a forgotten optimizer; an audit that the program prevents; a fork at an unrecorded step, since a digest in each commit cost 2.5% to 7% of a step; a hidden skip of the loop; a view of objects; a shared item; a listed path |
| Narrowed, and still wrong with no error | An expert's count that is never cleared; a guarded call; a cached path in native code; what an earlier release never saved; a path from `rank + 1`; a library's object in a container of over 1,000 items. [The known issues](../docs/known-issues.md) has each |
| New, and a limit | Two forms of [the reused address](bugs/reused-address-drops-commits.md) lose commits and leave no sign. All that leave one are mended |
| Limits of the contract, stated in the manual and not fixed | Thirteen |

**One stop became a limit.** A retry that gives other bits now goes on trial, as a faulty machine needs. An independent test showed the price: a step function that reads a file which appears at the crash exited 4, and now ends with that file's result and a line in the log.
It breaks the third rule, and sends the same messages as a fault. The manual states it. Taking back that one commit would bring the stop back.

**Smaller gaps that remain,** each in the manual or its bug's file: a library's guarded collective is only logged; a host that is launched after an edit takes the edited file; a state that `run --until` rebuilt can still be read by its number;
with two machines, a wrong row reaches a logger before a resume corrects it; and without a hardware id, pods that swap hosts escape a doubt.

## Stops

Mended: compiled models, the scheduled optimizer, the restarted witness, the cut-off spare, a store that ignores conditional writes, a stranger's former store, the slow reader, the follower's copy of the program, the wide mending of pieces,
a failed restart or hung pass in a pool, the wrong MTU, the turned-away pod, and the six waits.

| Still open | Why |
| --- | --- |
| [A new list splits the majority](bugs/new-list-splits-the-majority.md) | Not tried. The rollback guard's note must survive a start on another list |
| [A late write halts both runs](bugs/late-write-halts-both-runs-rest.md) | Not tried. It needs a new format for the shared history |
| An odd machine in a replay, and a retry beside a faulty one | Mended in part |
| Two workers replay when the first host returns and takes rank 0 | Found late. It costs time, and no bit |
| Two launches stalled while the first host's launcher was paused | Not traced |
| The soak's check of memory | A restarted agent warms up by more than it allows. No leak showed in 1,000 faults. The check is unchanged, so it can fail again |
| `test_what_it_left_out_is_named_unless_it_is_a_sink` | It failed once outside CI, and is not traced |
| Seeds 1646 of `hardware` and 695 of `survivors` | Beyond the tested range. The first meets a stated limit of audits, and the second looks like too strict a referee |

## Independent tests of the fixes

| Of | What ran | Finds |
| --- | --- | --- |
| PyTorch | 30 programs beside 0.6.0 | The search for guarded collectives ran the loss again, and changed one model. It was replaced. A compiled run of 0.6.0 was still refused, and so was a short GAN |
| Forks and audits | The runbook with 100 MB of state, metrics through five kinds of fault, and upgrades | Five, all mended |
| The ledger and stops | 165 random launches, pools, pauses and a slow store | A bad record turned away three machines of four, and a long sound pass kept moving. Both were regressions. A reused address lost 102 commits. Two planted bugs were only "caught" by seeds that fail without them |
| Carried data | 20 new scripts through a resume, growth, a kill, a shrink and a fork | None was wrong, and five were refused at the growth. Three regressions, and two silent losses in smaller programs |

[A check of the promises](outside-check-of-the-growth-round.md) ran 14 jobs with 131 faults. None broke, and the records do not bear on most.

Of the 16 reported cases that these fixes concern, 15 held at 6c64ccf4. The one of the earlier list timed out twice in its setting-up, under load: it pauses a launcher once any coordinator listens, and killed ones were seen to listen still.
A copy that looked once more before that wait held, and lost over 200 steps on 0.6.0.

The tests did not try a real wrong MTU, the store that ignores conditional writes, the one admission, or the limits on slow hand-overs and silent disks. Those have only their authors' tests.

The first whole CI had 20 failures. Most came from the restart of each new rank 0, from the rule for a 0 in a text, or from a changed signature. Three led to fixes of the product: [a planned change that left one survivor](bugs/planned-change-leaves-one-survivor.md), the placement's balance, and the clock of a silence.
The second showed that the first of those was incomplete for sharded jobs, and that a change to a test's program had made its ranks keepers.
The third, at 6c64ccf4, found [a crash at an exit from the loop](bugs/exit-in-the-loop-reads-a-freed-iterator.md). That fix is the only later change of the source. It has met 504 related tests, and no whole CI or independent test.

**Changed tests.** Those that follow a stated break were read by an independent tester. These are now narrower:

- The fault tests' programs read a private flag in place of `step.replayed`, so that they still test recovery without a replay. No random storm of the suite uses the public one.
- Two programs of `tests/promises` keep a file open, and so meet no self-test.
- No seed of `survivors` catches a forgiven replay any more, so a story does.
- The storms `brief` and `--followers`, later seeds and the other Pythons run only in `make test-release`, which has not been run yet.
- The case that forks at an unrecorded step cannot be set up, and tests of the refusal have replaced it.

## What the fixes cost

Four runs each, in turn, on 32 idle cores, with every answer checked. Each figure is a run's median step, in ms.

| `main_job.py --workers 8` | 17ffeaaf | 3ccbe58d |
| --- | --- | --- |
| 64 MiB, `--state --refill` | 41.3, 42.0, 45.0, 45.2 | 46.3, 44.5, 44.3, 44.5 |
| 4 KiB | 4.8, 5.1, 5.8, 4.6 | 4.9, 5.2, 5.1, 5.1 |

The new medians lie within the old ranges. **Under churn the fixes cost steps.** These are steps in `churn.py --clock 15 --timeout 1.5`, in three alternating runs, with the four jobs side by side on eight cores each. All had a fixed pool's bits.

| Job and seed | 17ffeaaf | e507aa8d |
| --- | --- | --- |
| Unsharded, 411 | 53, 51, 59 | 52, 51, 51 |
| Unsharded, 412 | 55, 55, 54 | 49, 49, 50 |
| Sharded, 411 | 55, 49, 57 | 50, 54, 56 |
| Sharded, 412 | 59, 56, 60 | 54, 56, 56 |

That is 8% fewer unsharded and 3% fewer sharded, though only the second row's ranges lie apart. We suspected the restart of each new rank 0. The simulator later confirmed that, and [entrants](entrants.md) removed its cost there.

Single runs on a busy host show larger costs elsewhere. A logger lags by 33 steps for 3, with 24 MiB of state on three machines. 400 steps beside 900 sparse matrices take 11.3 s of CPU time for 3.6 s.
And the loss of rank 0 now costs two workers' states. Giving that rank to a worker that has no state yet would spare one.

No GPU could be had, so nothing here has run on one.
