# The growth round

The aim is committed steps an hour, faults included. The known wrong results came first. This page says where the work stands, and [the index](README.md) leads to each decision.

## The goals

No speed work is merged yet, and the fixes have [cost some steps under churn](#what-the-fixes-cost).

| Goal | Aim | Now |
| --- | --- | --- |
| The large target, without faults | 75 steps an hour | 30 for 0.6.0 [on busy hosts](where-the-time-goes.md), where an earlier run made 45 |
| The wide target, without faults | Twice the limit | 3.0 times, for 0.6.0, in that same cluster |
| The large target's bad hour; a pool of 128 under churn | 50 steps; 85% and 60% | Not run again: 18; 70% and 17% |
| CI | 15 minutes | Missed: 31 minutes, beside other work. In a busier run its tests took 42,600 s of CPU time, which is 22 minutes of 32 cores. It has not run on an idle machine |
| The README; the manual | 800 words; 20,000 | Met; not begun |

## What is begun, and not merged

Each has a design with its next steps, and a patch that `git am` applies. None has met the whole suite or an independent test.

| Work | Design | Patch |
| --- | --- | --- |
| Donors for ordinary scripts | [donors.md](donors.md) | `experiments/donors.patch` |
| The large step | [large-step.md](large-step.md) | `experiments/large-step.patch` |
| Roles and dealings | [roles-and-dealings.md](roles-and-dealings.md) | `experiments/roles.patch` |

The real machines add one lesson to those designs. Everybody waits for the few whose hosts take a third of their time, since those own as many pieces as the rest. So ownership must follow the link's speed, which the model of even links ranked last.

## Wrong results and lost commits

Each bug has its file in [`bugs/`](bugs). [A ratchet](ratchet.md) holds the corpus of carried data to its verdicts in 0.6.0.

| Outcome | Bugs |
| --- | --- |
| Mended | Commits that an earlier list of hosts dropped, and most of the new form with a reused address; an edited small input; a spoilt export; a newcomer's doubt, a suspect's own review and its metrics; a lost pass that counted as replayed; a stale rank; the self-test's clean-up; a library's object by another name; [data that began beside a follower](bugs/data-begun-beside-a-follower-is-lost.md), which was new |
| Refused by name | `SyncBatchNorm` and guarded collectives; a forgotten optimizer; an audit that the program prevents; a fork at an unrecorded step, since a digest in each commit cost 2.5% to 7% of a step; a hidden skip of the loop; a view of objects; a shared item; a listed path |
| Narrowed, and still wrong with no error | An expert's count that is never cleared; a guarded call; a cached path in native code; what an earlier release never saved; a path from `rank + 1`; a library's object in a container of over 1,000 items. [The known issues](../docs/known-issues.md) has each |
| New, and open | Two forms of [the reused address](bugs/reused-address-drops-commits.md) still lose commits, though a sign exists, and two more leave none |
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

## Independent tests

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

That is 8% fewer unsharded and 3% fewer sharded, though only the second row's ranges lie apart. The cause is not traced. We suspect the restart of each new rank 0, and the sharded job's handling of it was mended after these runs.

Single runs on a busy host show larger costs elsewhere. A logger lags by 33 steps for 3, with 24 MiB of state on three machines. 400 steps beside 900 sparse matrices take 11.3 s of CPU time for 3.6 s.
And the loss of rank 0 now costs two workers' states. Giving that rank to a worker that has no state yet would spare one.

No GPU could be had, so nothing here has run on one.
