# An independent check of the promises

## The problem

The simulator and the fault tests were written with the implementation in view, so they share its
blind spots. [tests/promises](../tests/promises/README.md) was written from the design, the docs and
`--help` alone. It records what workers send and get back while nodes fail, and judges the record.

## Choices

**A serial reference, not only a twin run.** A twin runs the same code, so a wrong tree would be
wrong in both, and with default slots a resize leaves no twin to compare with. The reference takes
one thing from the record, each step's slot count, and recomputes every contribution, result and
state. The twin remains for the digest, whose formula is not public.

**A right model does not show that nothing was lost.** A deterministic job that forgets commits
runs them again and ends in the same bits. With every coordinator's disk rolled back, which is
outside the fault assumption, the sums, the ids and the final model all still passed. Only the rule
on real-time order failed ("heard 13 steps after 80"), 1,693 times in 10 s of faults. That run is
now a test. It is why `status` is polled from every host, and why events carry times.

**The damage must be known to have healed before the next is done.** Otherwise the nemesis itself
breaks the assumption of a damaged minority. `status` saying so would be the product vouching for
itself, so the nemesis pauses enough sound coordinators that an answer needs the damaged one.

**Legs, not one long job.** The job is extended by 1, 100 or 600 steps whenever it ends, so a run
meets several finishes and resumes. The third finding below came from this.

**A byte for each id, not a bit or a counter.** Eight processes setting bits would race, and a
counter would count retries. Storing 1 is idempotent. Exactly once then follows by counting: each
(step, slot) saw the same ids every time, the distinct ones saw N ids, and all N are marked.

## What it found

Forty seeds of 40 to 150 s, counting each one's last run: 1,602 faults, 61,438 steps, 2.5 million
results and 7,791 `status` answers. No run, on any commit, had a wrong bit, a repeated or skipped
id, a lost commit or a hang. The product changed during these runs, so few are on its last commit.

| Finding | Seen | After the fix |
| --- | --- | --- |
| A drift in a 128-byte state was caught a step late, so one step was committed from states that differed. The docs allowed that only for a large state | Every time | `test_refusals.py` passes |
| An agent exited 70 on accepting a connection, as a paused peer was evicted: uvloop's handle for that descriptor was already closed | Once, seed 12 | The seed passes, as did three runs of pauses and cuts aimed at it. One sighting makes that weak evidence |
| A resume replayed all 900 steps from step 0, in 37 s, while two spares held the final checkpoint. The ranks went to other agents | Seed 27. Seeds 30 and 39 were slow at the same point | Those three seeds have no recovery over 8 s. It depends on timing too |

The last broke no rule, since the bits were right and a replay counts as progress. It showed only
once slow recoveries were printed. At 120,000 steps it would have cost the whole run.

Wrong guess: that old and empty ledger disks would be where it broke. They never did, even with
the leader's disk wiped and only laggards left to talk to. The defects were in ordinary places.

## A whole epoch

This was the first run. [The current figures](earlier-figures.md#a-whole-epoch) are from the second round.

`python -m tests.promises.epoch`, once, at commit e7379b3, on a 32-core AMD EPYC that other work
kept overloaded. 3,200,031,111 ids in 48,000 files of log-normal sizes, 120,000 steps, 8 slots, 4 KiB
vectors. Four machines of two workers, a spare, three coordinators and a shared checkpoint folder.

It took 1,344 s and 46 views, through 24 resize requests and 39 other faults, two of which killed
every process. Workers saw 970,123 parts. The 960,000 distinct ones held 3,200,031,111 ids and
marked as many, so each id was consumed exactly once. The final model had the serial one's bits.

Each row is a stretch without faults. Memory is the largest process's, less what it shares.

| Steps | p50 ms | p99 ms | Coordinator MiB | Agent MiB | Worker MiB | Load average |
| --- | --- | --- | --- | --- | --- | --- |
| 52 to 2,452 | 7.11 | 21.4 | 32 | 31 | 26 | 37 |
| 11,839 to 14,239 | 4.79 | 17.0 | 35 | 31 | 26 | 30 |
| 23,276 to 25,676 | 6.65 | 21.3 | 36 | 31 | 25 | 38 |
| 34,736 to 37,136 | 15.48 | 37.9 | 40 | 31 | 26 | 70 |
| 46,201 to 48,601 | 13.29 | 36.0 | 40 | 31 | 26 | 66 |
| 57,771 to 60,171 | 6.89 | 14.3 | 40 | 31 | 26 | 41 |
| 69,316 to 71,716 | 7.99 | 32.7 | 44 | 31 | 26 | 32 |
| 80,879 to 83,279 | 5.46 | 13.1 | 42 | 31 | 26 | 31 |
| 92,434 to 94,834 | 8.09 | 20.6 | 43 | 31 | 26 | 31 |
| 103,964 to 106,364 | 7.65 | 21.7 | 44 | 31 | 26 | 34 |
| 115,359 to 117,759 | 9.78 | 28.7 | 46 | 31 | 26 | 59 |

- Step time follows the machine's load, and shows no trend with the step number that this much
  noise would let through. It includes marking 26,667 ids at random places in 3.2 GB.
- Agents and workers are flat, but faults and resizes kept replacing them, so this says that a
  process's size does not depend on the step number, and less about slow leaks.
- A coordinator is not flat. It grew by 14 MiB, about 120 bytes a step, and restarts did not undo that.
  [The cause and the fix](shared-history.md#volumes) came later.
- The ledger is 11,982,848 bytes, or 100 a step, with 0.7 MB more in its write-ahead log.
- An empty coordinator had caught up 3.2 s after its process was started, and by 3.8 s a majority
  that needed it had answered. Both include starting Python and polling `status`. At 12,000 steps
  the first figure was 1.2 s. Ten times the length was not run.

## The second round

The check was repeated on one commit, 1857d31, again without reading the implementation. Everything
ran at once on the 32-core machine, and nothing was run twice. Both findings are now fixed.

| Run | Size | Result |
| --- | --- | --- |
| `tests.promises`, seeds 101 to 124, 60 to 90 s each | 901 faults, 33,632 steps, 1.35 million results, 4,925 `status` answers | Every promise held |
| `tests.promises.epoch` | [The figures](earlier-figures.md#a-whole-epoch) | Passed. From step 11,700 on, a coordinator stayed at 36 to 38 MiB |
| `tests.simulation job --first 1000000 --seeds 100000` | 768,019 commits, 404 s on 10 cores | No seed failed |
| `tests.soak --faults 1000 --seed 21` | 458 views, 2,266 steps | **Failed** at its final stop |
| Over 100 short jobs and commands, to try the manual's claims | | **One broken promise** |

Set beside the promises, the check had two gaps. It never called `map_reduce`, which packs keys, and
it left out unsigned and boolean values, integer means, and NaN and signed zeros in `min` and `max`.
`test_map_reduce.py` closes the first. Seeds 117 to 124 ran with the second closed. Neither hid a defect.

**A step could commit without one of its sums.** If one rank's slots disagreed on a key's dtype, shape
or presence, that rank sent nothing for it. If that was so on every rank, nobody waited for the
key, and the step committed. `{"loss": 0 if part.slot % 2 else 0.5}` was enough. `map_reduce` then raised
`KeyError`. With a state, the corrected program was refused, since its replay had a sum that the
ledger lacked. With `state=None` the job committed every step, yielded none, and exited 0. The earlier
tests of refusals gave each rank one slot, so they only ever set ranks against each other.
`test_refusals.py` now has both forms. The fix: when the body returns, the worker sends the
contributions that still wait for a sibling slot.

**An agent that restarted as the job stopped waited for ever.** The soak's last burst restarted a spare,
which the halt did not name. It was taken for a resume, and `status` went from `stopped` to
`waiting`. That was a documented limit. The soak guards
against it by counting agents, and probably counted the dead one that this replaced. The kept
folder passed `verify`, and had the digest and the state of a run without faults. The soak did not
reach its check for leaks. The fix: an agent tells the leader its age, and one older than the halt
is sent away. [A narrower limit](../docs/failures.md#limits) remains.

Two recoveries were slow, at 9 s and 12 s (seeds 105 and 107). Each followed damage to agents' disks,
in a run that replayed hundreds of steps. A passing run keeps no logs, so whether a nearer
checkpoint survived is not known.

## The third round

On 7adbd90, which has both fixes, again without reading the implementation. Nothing was run twice.

| Run | Size | Result |
| --- | --- | --- |
| `tests.soak --faults 1000 --seed 21` | 1,002 faults, 471 views, 2,996 steps | Passed, with no leak |
| `tests.promises`, seeds 201 to 212, 60 s each | 394 faults, 12,113 steps, 524,915 results, 2,136 `status` answers | Every promise held. One recovery took 11 s (seed 212) |
| `tests.simulation job --first 2000000 --seeds 30000` | 230,248 commits | No seed failed |
| The fix's two new tests, and the two cases that it unmarked | 4 | All fail on the commit before, and pass on this one. No check was eased |
| Short jobs whose slots disagree | 232, and 9 sound ones that finished | 207 stopped before the step committed, naming the key. **The other 25 are broadcasts** |

The soak's seed does not fix its timing, so the better evidence for the second fix is its test,
which holds a spare back until the job has finished.

The short jobs were a seeded sample, not every combination. Slots disagreed on a key's presence,
shape, dtype, op, group or kind of call, or returned an empty dict to `map_reduce`. They had 1 to 3
workers, 2, 5 or 8 slots, arrays of up to 3.2 MB, and keys that were waited for or not. Reductions,
groups, buffers, gathers, barriers and `map_reduce` always stopped.

**A step can commit without a broadcast that nobody waits for.** A call by a slot other than the
root seems to send nothing, so it is never compared. No job was handed a wrong value.

| The slots' disagreement | Jobs | What happened on 7adbd90 |
| --- | --- | --- |
| The root skips the call, or names another root, and nobody waits | 7 | The step commits without the key. If a rank waits, the job stops and names it |
| Other slots skip the call, or name another group | 12 | The step commits with the key, though the manual says that the job stops |
| Other slots pass another shape or dtype | 6 | Their arrays are ignored, as documented |

The fix: every slot's call also joins a barrier named after the root.

## The fourth round

On a8c1250, which has that fix, again without reading the implementation. Nothing was run twice.

| Run | Size | Result |
| --- | --- | --- |
| `tests.promises`, seeds 301 to 309, 60 s each | 320 faults, 12,907 steps, 507,386 results, 1,935 `status` answers | Every promise held, with no slow recovery |
| The third round's flawed broadcasts | 42, with the 19 that had committed | All stopped before the step committed, with exit 3 and the key's name |
| Its sound jobs, and those whose other slots pass another shape or dtype | 9 and 6 | All finished |
| New jobs whose slots disagree on a broadcast's presence, root, group or kind of call, and nobody waits | 57 | All stopped before the step committed, with exit 3 and the key's name |
| A root outside the group, or a slot that calls twice | 9 | All stopped before the step committed, with exit 2 and the key's name |
| New sound broadcasts: a moving root, one key in three groups, a key of 1,000 characters, 3.2 MB, ignored arrays | 15 | All finished, with the root's values |

The short jobs had 1 to 3 workers. My script expected exit 3 of every flawed job, and so flagged the
nine that exited 2. That is the documented code for a misuse of the interface. The soak and the
simulation were not repeated.

The barrier's name shows in messages, as in `key 'culprit (broadcast from slot 0)' came from rank 0,
but not from every slot of rank 0`. That gives the key and the root, but not the slot that is missing.

## The slow recoveries

Seeds 105, 107 and 212 were run again with their logs kept, and three runs more with
`--faults kill_agents kill_everything resize`. Two recoveries took 11 s. In both, the machines that
had the newest checkpoints came back with empty disks, so the view began at step 0.

| Seed 212 | Seconds |
| --- | --- |
| Waiting one machine time-out for a machine that holds a checkpoint | 2 |
| Replaying 664 steps | About 8 |

So the guess that a wait ran to its time-out was right, but explained a fifth. The wait looked
needless, since every machine that had ever saved was back, so for a while it was made only for one
that was away. But a machine is known by its host and folder. With an empty agent at the holder's old
place, and the real disk 3 s late under another name, nobody waited, and a job with an unseeded initial
state stopped. Nothing tells a wiped disk from a moved one, so the job always waits again.
The replay is the price of losing every copy, which `--checkpoint-dir` avoids.

One of those runs also found a job that never ended. It had finished, lost its last checkpoint, and
was replaying in order to write it again. A rank that evaluated in the last pass heard the request for
its state and the order to finish together. Its small answer was queued until its next wait, and
there was none. The state left with it, and the replay began again. The checker takes a replay for
progress. A donation is now sent at once.

## The fifth round

It covers what came after the release, 7d32c6c: packs in the explicit form, slices that follow the
machines' speed, sums shared among threads, forked workers, staying awake, and the comparison of
evaluations. The verdicts still come from the documents and the serial reference. This time parts
of the implementation were read, to learn whether the workload reached them and to explain failures.

**The old workload was too awkward to reach the usual path.** Every rank shuffled its calls, so
packs would seldom agree, and few steps were either large or very short. `--mix layers` and
`--mix brief` were added, and the old mix and its seeds left as they were. Counters patched into
the agents and coordinators of three runs showed what the new ones reach:

| Seeds | Packs offered whole | Packs taken apart on arrival | Steps with uneven slices | Waits spent awake |
| --- | --- | --- | --- | --- |
| 409 and 410, `layers` | 28,007 | 5,527 | 245 of 543 | 2% |
| 411, `brief` | 42,666 | 14,410 | None | 14% |

The counters were read shortly before two of those runs ended. Nothing counted shared sums.

| Run | Size | Result |
| --- | --- | --- |
| `tests.promises`, seeds 401 to 435 but for 404 and 408, which were not run. 60 s each | 862 faults, 46,053 steps, 1.6 million results, 4,575 `status` answers | Every promise held, with no slow recovery |
| `tests.promises.upgrade` from 7d32c6c | 9 programs. Eight were also stopped, killed, moved by their shared folder, forked and replayed | One digest for each |
| The release's own tests of the interface, tools, PyTorch, state, core and order | 447 | 445 passed. The other two are below |
| Short jobs, now in `test_packs.py`, `test_starts.py`, `test_evaluations.py` and `test_large_sums.py` | About 65 | **Six findings** |

No seed was run twice. Those up to 420 ran before the fixes, 421 to 432 on 4d5e84d, which lacks only
the last fix, and the rest on 13e157b.

| Finding | In the release? | The fix |
| --- | --- | --- |
| **Wrong sums were committed**, with exit 0, when threads contributed at once. Two were given one place in a pack | Threads stopped or crashed the job, but no wrong sum was seen | They take turns |
| **A killed worker changed the digest**, with exit 0. The program set `OMP_NUM_THREADS` after importing torch, to no effect. Its standby set it before | Yes | Each library is loaded under the variables of its own import |
| A rehearsal took an `O_CREAT \| O_EXCL` lock, and the job hung with no fault at all. It also ran `mkfifo`, `torch.save`, and anything in an installed module | No | No rehearsals |
| An evaluation that read its rank and returned a rounded timing was stopped | No | Only code is compared |
| An empty disk in the place of a checkpoint's holder ended the wait for the real one, and an unseeded job stopped | No | The wait is always made |
| A paused template and standby cost four missed deadlines, 70 s | Two deadlines | The template is replaced with the late worker |

Wrong guess: that packs taken apart in a retry would be where it broke. Random faults found nothing.
Every finding came from a short job, most of them an ordinary program that the authors had not written.

**One test had been eased.** When evaluations began to compare values, `evaluating_job.py` was made
to read `RANK` and not `job.rank`, which hid from its test that parts now ran twice with no fault. The
release's version failed, and passes again. The other failure was the test of `Order.locate`, an
undocumented method that was removed with its assertions.

## The sixth round

All on 6f180bb, with everything running at once on 32 cores. No seed was run twice.

| Run | Size | Result |
| --- | --- | --- |
| `tests.promises`, seeds 436 to 447, in all three mixes. 60 s each | 426 faults, 17,310 steps, 804,020 results, 2,339 `status` answers | Every promise held, with no slow recovery |
| `pytest -m '' tests/promises`, and the upgrade from 7d32c6c | 108 tests | All passed, and every history ends with the release's digest |
| `tests.simulation job` and `ledger`, with `--seeds 30000` | 60,000 seeds | None failed |
| `tests.soak --faults 1000 --seed 60` | 3,505 steps, 484 views | The digest and the state of a run without faults |
| One rank sets a variable before an import. Machines swap ranks by way of a spare, or a worker is killed after a shrink (`test_moves.py`) | 8 jobs | The digest of a run without faults. All 8 fail on the commit before |
| Six threads contribute in a random order, and then read: five kinds of call, four dtypes | 6 jobs on 1 to 6 workers, half with kills | Right results, and the digest of a run without threads |
| Other short jobs | | **Two findings** |

| Finding | On 6f180bb |
| --- | --- |
| **A killed worker changed the digest**, with exit 0 | Rank 0 imports a library at the top. Rank 1 sets a variable, and first imports it in step 3, after its notes end. Its standby had loaded it without the variable. The last test of `test_moves.py` shows it |
| Threads that each contribute a key and then wait for it stopped the job, with exit 3 and no fault | The manual allowed that. A waiting thread holds up the others, so two ranks can each wait for a key that the other has yet to give. It stopped all five jobs with several ranks, and neither with one. No sum was wrong |

A survivor of a shrink keeps its process, and so the variables of its old rank. A job whose slot 0
used a value that only rank 0 had set therefore ended in another digest, with exit 0, once rank 0's
machine was gone. The manual says that `RANK` goes stale then, and to keep ranks out of results.

The first version of `test_moves.py` passed on the faulty commit too. Its program put the library on
the path itself, so no standby could load it. Only running it against the old code showed that.

The changes to tests in 6f180bb and ba85815 were read, and none is less strict.

## The seventh round

All on ff1a9ea, with everything running at once on 16 cores. No seed was run twice.

The sixth round's first finding is fixed: a standby loads only what every rank of its machine
imported. The only change to a test was to drop that finding's `xfail` mark. The second changed the
manual and not the code: every thread must now finish contributing before any asks for a result. A job
that does so gave the digest of one without threads, on 2 and 4 workers. The job that does not still
stops on 2 workers, with exit 3 and the keys' names.

| Run | Size | Result |
| --- | --- | --- |
| `tests.promises`, seeds 448 to 459, in all three mixes. 60 s each | 385 faults, 24,026 steps, 970,025 results, 2,370 `status` answers | Every promise held. Seeds 453 and 457 each had a slow recovery, of 9 s, after agents lost their disks |
| `pytest -m '' tests/promises`, and the upgrade from 7d32c6c | 117 tests | All passed, and every history ends with the release's digest |
| Three ranks import libraries at different times and under different variables, and one or two are killed | 18 jobs | 15 kept their digest. Five of those were also run before the fix, where two lost it. The other 3 make **two findings** |

In both, **a killed worker changes the digest**, with exit 0, as it does in the release. The last two
tests of `test_moves.py` show them.

| Finding | On ff1a9ea |
| --- | --- |
| A library reads `RANK` or `WORLD_SIZE` as it loads | A standby loads it with neither set. The page on the architecture admitted that for `RANK`, but the page on clusters promised the workers' variables |
| A library overrides a variable that the program has just set, and another first reads it after the notes end | On a standby the library has run before the program starts, so the program's value wins |

## The eighth round

All on 8d87884, with everything running at once on 32 cores. No seed was run twice.

Both of the seventh round's findings are fixed: a standby runs only the imports that open the script,
and stops short of one that asks for its place. Their tests lost only their `xfail` marks.

| Run | Size | Result |
| --- | --- | --- |
| `tests.promises`, seeds 460 to 471, in all three mixes. 60 s each | 395 faults, 13,157 steps, 635,699 results, 2,257 `status` answers | Every promise held, with no slow recovery |
| `pytest -m '' tests/promises`, and the upgrade from 7d32c6c | 120 tests | All passed, and every history ends with the release's digest |
| `tests.soak --faults 1000 --seed 61` | 1,003 faults, 4,535 steps, 449 views | The digest and the state of a run without faults |
| The seventh round's short jobs | 18 jobs | All kept their digest |
| New short jobs, each with no fault, a killed worker and a move to a spare | 13 jobs | 9 kept their digest. The other 4 are **findings** |

In each finding **a killed worker changes the digest**, with exit 0. So does a move to a spare, except
in the last, where a machine's one worker had all the cores. `test_standbys.py` shows them.

| Finding | On 8d87884 | In the release |
| --- | --- | --- |
| The program calls a library's function that sets `TORCH_COMPILE_DISABLE`, and then `torch.compile` | The script's text names no variable, so a standby loads `torch._dynamo` first. The manual says that it runs nothing but the imports | **Right** |
| A library looks for a file beside `__main__.__file__` as it loads | In a standby that is `boot.py` | The same |
| A library copies `os.environ.items()` as it loads, and uses `WORLD_SIZE` | The standby does not notice that copy | The same |
| A library counts its cores with `sched_getaffinity` as it loads | A first worker is confined to its share before its imports, and a standby after them | The same |

One of the nine lost its standby: a library changed the working folder, so the script was not found.
The next worker finished the job. The first attempt at the moves killed the agent, which `run` restarted
before any spare was used, so they were made again with a paused one.

**One test had become weaker.** `test_a_standby_loads_nothing_that_follows_a_statement` passes even if
a standby is made to run every import, because its library looks for `RANK`, which now stops a standby
by itself. With `os.environb` it fails as it should. Three other tests do notice that change.

## The ninth round

All on 1d5bf2c, with everything running at once on 32 cores. No seed was run twice.

The eighth round's four findings are fixed: there are no standbys, and every worker is a fork of the
template. Their tests lost only their `xfail` marks. The weak test now uses `os.environb`.

| Run | Size | Result |
| --- | --- | --- |
| `tests.promises`, seeds 472 to 483, in all three mixes. 60 s each | 414 faults, 18,311 steps, 786,069 results, 2,377 `status` answers | Every promise held. Seed 477 had a slow recovery, of 10 s, after all four agents were killed and three lost or tore their checkpoints |
| `pytest -m '' tests/promises`, and the upgrade from 7d32c6c | 124 tests | All passed, and every history ends with the release's digest |
| `tests.soak --faults 500 --seed 62` | 503 faults, 1,886 steps, 241 views | The digest and the state of a run without faults |
| The eighth round's short jobs, each with no fault, a killed worker and a move to a spare | 13 jobs | All kept their digest |

The job that counts its cores gives another digest on the moves' shape, where a machine's one worker
has all the cores. So its move was compared with a run of that shape without faults. A first such run
crashed a rank on a file that the move had left, and was made again. Both ended in the move's digest.

**No promise is checked less strictly.** `test_forks.py` lost a test of a function that is gone. Its
other tests still show that the template loads none of the program's own modules. It also lost its
waits for a standby, so it might not notice a return of late preloading. The tests in
`tests/promises` keep their sleeps for that.

The soak's "kill a standby" and the nemesis's `strike_idlers` now strike the template, which is an idle
agent's only child. The first found a victim 14 times. The second did in 17 of 21 draws, and in the
other 4 there was no worker to kill either. Both can also hit a worker that `status` has yet to list.

## The tenth round

This round is about restored workers' proofs, the self-test, the loop's end and kept checkpoints. It
ran while those were being changed, from b046865 to ef61e26, at load averages of 13 to 100 on 32
cores.

**What had to change in the check.**

- The rule on lost commits read `step.replayed` in the loop, which no longer means "committed
  earlier". It now reads the body's flag. The loop's flag has a rule of its own, in both directions.
- A call that proves a restore returns for another rank's slots, and would have vouched for a rank
  that had not returned. Such calls are left out of the rule on early commits.
- The nemesis wipes agents' disks, so a kept checkpoint may really be gone. It records when it
  destroys a last copy, and only then is a missing one excused. That excused 14 of 512.
- The three tests that count a worker's starts run with `--no-self-test`, and keep their exact counts.

**Many short jobs, beside the long one.** The recorded job breaks once a minute, and cannot hold hidden
state, since the reference would then have no single answer. `short_jobs.py` strikes jobs of a few
seconds at exact points, and compares each with a twin that has no fault and no self-test. The twin
has to be without the self-test: two of the findings below need no fault at all, and a twin with
the default options would have been wrong in the same way. Every finding came from short jobs.

| Finding | Now |
| --- | --- |
| With one worker and no fault, the self-test lost gradients that were gathered in a plain variable. Exit 0, with other weights | Fixed. The job begins again from step 0 |
| After exit 4 for that program on three workers, the same command resumed from step 1 and exited 0 with other weights | Fixed for a job's first 1,000 steps |
| A generator that is first used at the step of a kill passed the proof, and gave other weights | Fixed |
| With an unseeded start and only the newest checkpoint left, a resume exited 4. The release resumes | Fixed. It says that no proof was possible |
| If the program held the iterator in a variable, the final checkpoint had changes made after the `break` | Fixed |
| `os._exit(0)` in the loop gave exit 0 and no final checkpoint | Fixed. It exits 1 |
| A generator that only slot 0 draws from, or that is drawn from at every fifth step, and one killed worker. Exit 0, with other weights | **Open** |
| Gradients gathered in a plain variable, and a resume that replays no update. The same | **Open** |
| The generator of every fifth step, two workers and **no fault**. The self-test's new worker has a fresh one, so the weights differ from a run without the self-test | **Open**. The new worker is kept on purpose, since that shows a lost counter as drift |

So promise 7 does not hold in full. The open findings are the limit that docs/determinism.md states,
and `test_short_jobs.py` keeps them as strict expected failures.

| Run | Size | Result |
| --- | --- | --- |
| `tests.promises`, 33 seeds from 504 to 559 in all three mixes, 40 to 60 s each. Six used `balance` | 912 faults, 39,634 steps, 1.1 million results, 4,369 `status` answers | Every promise held. Four recoveries took 10 to 18 s |
| `tests.promises.short_jobs` | 624 jobs of all kinds | Nothing but the findings above |
| `tests.soak`, seeds 71 to 73, the last two with the self-test | 2,006 faults, 4,240 steps | The digest and the state of a run without faults |
| The upgrade from 6cfad21, twice, without `finetune` | 8 programs, 6 histories each | All end with the release's digest |

**Three wrong verdicts of the check's own.** It took the code after the loop for a wrong model when a
job that had called `sys.exit(0)` was run again, though the state was right. It held a `break` on one
rank to a bound on commits, though a kill can undo that `break` and a replay bring it back later. And
it expected exit 3 when every other rank was killed in that same pass, where nothing could show that
they would have gone on. `itertools.islice` around the loop also looked like a correct program that was
stopped, until its count turned out to be state outside `state`.

**Three replaced fault tests had become weaker.** The self-test's test no longer ran most of its jobs
a second time, which is where the second finding lay. The test of bad checkpoints expected a replay
from step 0 beside a sound checkpoint, which is the fourth. The simulator had stopped injecting drift
in 47% of its seeds, those with sparse comparisons among them. All three are strict again, and a deleted
check that passing errors do not add up is back. The simulator's stray agent only edits the options of
a spare that has already enlisted, so `test_options.py` starts a real one.

## The eleventh round

This round is about `samestep.torch.train`, the reading of the loop's variables, and the new layout
of the source. It ran while the layout was being changed, at load averages of 8 to 61 on 32 cores.

**A twin that shares nothing.** `training.py` compares a job of `train` with one worker that clips
and calls `optimizer.step()` itself under `backward`. Both use the product's sums, so this checks
the update and its recovery, and leaves the sums to the serial reference. Equal final models would
not show that no pass ever read a half-written update, so every pass of every worker also records
checksums of its loss and weights. The model has one large table, to make the update a large part
of a step. Nothing counts the kills that met a half-written update. The logs do show some kills on
one machine costing a replay, and others not. Each job also resumes under `backward`, and then under
`train` again, each time in a newly drawn shape.

| Commit | Run | Size | Result |
| --- | --- | --- | --- |
| 710be3d | `pytest -m '' tests/promises tests/soak` | 183 tests | 179 passed. The 4 expected failures still end in exit 0 and another model |
| 710be3d | `tests.promises.training`, seeds 0 to 10 | 11 optimizer settings, 127 faults | The twin's bits |
| 710be3d | Loops that swap `.data`, keep views, edit moments, add a group, or use two threads, on 3 workers with no fault but the self-test | 9 programs, not kept | The bits of `backward` |
| 65331d2 | `training`, seeds 11 to 16, and `short_jobs` from 3800 | 71 faults, and 64 jobs | All held |
| 65331d2 | The upgrade from 6cfad21 | 8 programs, 6 histories each | The release's digests. `finetune` could not start, since `transformers` was not installed |
| e2a6f2d | The upgrade of `finetune` | 2 histories | The release's digest |
| e2a6f2d | `tests.promises`, seeds 601 to 603, one in each mix, 60 s each | 91 faults, 3,903 steps | Every promise held. Two recoveries took 9 and 11 s |
| 49bf90d | `tests.promises`, seeds 604, 606, 607, 609 and 610, in all three mixes, 50 s each | 135 faults, 5,208 steps | Every promise held. One recovery took 12 s |
| 49bf90d | `training`, seeds 100 to 110 | 130 faults | The twin's bits |
| 49bf90d | The upgrade from 6cfad21, without `finetune` | 8 programs, 6 histories each | The release's digests |
| 49bf90d | `short_jobs`, seeds 4000 to 4159 | 160 jobs | 159 held. **Seed 4011 failed** |
| c4496c6 | `short_jobs` from 4160, and `training`, seeds 111 and 112 | 16 jobs, and 16 faults | All held |
| c4496c6 | `tests.promises`, seed 611 | 3,001 steps | No verdict. A limit of 110 s on the command ended it during its last faults |

**A lone survivor's last pass is compared with nothing.** In seed 4011 one of two ranks drifts in the
same pass in which the other is killed. Its state had been compared at the last commit, so it is
trusted as a donor, and the job exits 0 with the drift in its model. The program breaks the rule
that all ranks change the state alike, but the manual said that such a donor is never copied. It
takes only that one kill, and `test_short_jobs.py` keeps it as a strict expected failure. Whether
earlier commits had it was not tried.

A worker that is paused past both deadlines, and wakes as it is replaced, may print a
`BrokenPipeError` traceback as if the program had crashed. That showed in 4 of the first 11 jobs of
`training`, and changed no result.

**One wrong verdict of the check's own.** The first run of `training` found every tensor different.
It imported torch between loading the two states, and `load_state` gives arrays until torch is
imported. The run was ended, and its seeds were run again with the import first.

**No test had been eased since 804d92a, but renaming broke two.** An argument that was named after
nftables' verdicts became `halt`, though the partitions by reset still passed it by its old name. The
script that writes old snapshots imported a module that the release lacks. Both are mended. Three
other changes were looked at closely:

- The proofs' tests now hide their state where reading the loop cannot find it. Of their 21 earlier
  cases with hidden state, 19 still pass. In the other two a resume rebuilds the variable, as documented.
- The simulator now uses a stand-in for large reductions, which moved to C. Their cancellation is
  left to `tests/faults/test_data_path.py`.
- The simulator's referee lets a worker finish if the job has ever finished at that step, and no
  longer only if it is finished now. It has a new rule that the worker took the `break` itself.

## The twelfth round

This round is about followers, changes of schedule, metrics, `prepare=`, phases and object stores. It
ran while those were landing, at load averages of 30 to 80 on 32 cores. Its verdicts are model-labelled,
and come from the manual alone.

**What had to change in the check.** The old nemesis struck every few seconds, and its time-outs of
2 s ended most spells of following at once. Now the workers also stall by themselves, at any point of
a step, and `--calm` runs such a job with no other fault and long time-outs. That matters because a
deadline heals a hang: the first finding below ended in the right bits, and showed only as one worker
too many. The recorded body also used to claim all its slots before it contributed, so no stand-in
ever added to work that it had sent. In seven steps of ten it now contributes as it claims.

| Finding | How it showed | Now |
| --- | --- | --- |
| A worker that was late, on a covered machine that had no slot anyway, never got an answer to its claim. The job stood for two deadlines, and killed that healthy worker | Seed 802 of `--followers --mix brief`, in a stretch with no fault | Fixed in 3e96f21 |
| A run that was killed in the self-test kept that step's results, though it was not committed. A resume that changed the step, by a phase, a batch or an edit, exited 4 | The first seed of `phases.py` | Fixed in 0fd372f |
| The metrics of a follower's passes were dropped. An evaluation on rank 0 alone made that rank late, and so lost its own result | A program written from the manual, with no fault | Fixed in 99d1e66 |
| A list of parameter groups that an optimizer in `state` uses was named as carried data, and cost a replay from step 0 | The log of a job of `training.py` that held | Fixed in f2912f4 |
| With `prepare=`, no record could be read from an object store, since the store's client does not survive a fork | Every odd seed of `phases.py --store` | Fixed in 9d82333 |

None gave other bits. Each needs two features at once, so the jobs now draw `balance`, `prepare=` and
the store independently.

**Three wrong verdicts of the check's own.** A new worker on a machine that follows gets its state from
its neighbours, and runs old steps with `step.replayed` false, which looked like a lost commit. It holds
no slot, and the rule now asks for that. A pass that a follower has yet to run does not count as
replayed, however old it is. And a source that is mixed with one in the block order reads up to three
passes side by side, which looked like repeats at a change of phase. All are made up later. The manual
now says the last two.

| Commits | Run | Size | Result |
| --- | --- | --- | --- |
| 2e4c287 to 4b07622 | `--followers`, 11 seeds in all four mixes, two of them `--wide` and two `--calm` | 175 faults, 8,398 steps | The first finding, in seeds 802 and 811. The reference's bits in all |
| 2e4c287 to 29b72f2 | `--wide` with and without faults, and `--origin` | 34 faults, 517 steps, up to 3 schedules a job | Every promise held |
| 3782d98, 4b07622 | `short_jobs`, 66 with `--followers` and 32 without | 98 jobs | All held |
| 7cedfe4, 4b07622 | `training`, with and without `balance` and `prepare=` | 7 jobs, about 70 faults | The twin's bits and metrics |
| 2e4c287 to 4b07622 | `phases.py`, half of them in a store | 14 jobs | The second finding twice, and the last three times |
| a6a0047, 62b94fe | `--followers`, seeds 851 to 853 and 856, after the last fix and under the strict rules | 74 faults, 2,643 steps | Every promise held |
| bb6df12, 4b07622 | The upgrade from 1f57569, without `finetune` | 10 programs, 6 histories each | The release's digests |

**The check itself was eased three times, and is strict again.** A review found that the rule on replayed
passes was off for all of a job under `balance`, that such a job could lose a pass without a warning, and that
no short job ran the self-test once it was no longer the default.

**No other fault test had been eased since 1f57569**, beyond what the new guarantee removes: the self-test in
a new job, the guesses about hidden state, and the doubt of a lone survivor. The five expected failures
now pass under `--recover origin`. One message's step changed from 7 to 6 with the message itself, and the
test of polling follows its constant from 4 to 10 ms. The simulator's referee accepts a commit without every
rank only under `balance`, and has new rules for followers in return.

## A lost pass that nobody reported

The whole check on 5b05823 held 14 of its 15 parts. In seed 2634720 of the short jobs with followers, a
following machine died, and the job shrank without it because its links were refused. The bits were right.
But the machine had neither answered the roll call nor yet timed out, so no warning said that its rank's
passes were lost. A machine that is left out before it has answered now counts with all its ranks.

## The thirteenth round

This round ran beside changes to the protocol, the data path and the state, on each new commit, at load
averages of 30 to 70 on 32 cores. Its verdicts are model-labelled, and come from the manual alone.

### A lone survivor's drift

Short job 2624299 failed on 3386a56, and again in three tries of three. Rank 1 changes the state by
itself in the pass in which rank 0's agent is killed, and the job exits 0 with that change. The program
breaks rule 2, and no second state is left to show it. Only a replay could, and the manual says that a
lone survivor is kept without one. So the check was wrong to demand the twin's model.

| A new rule | Why not, or why |
| --- | --- |
| Accept any model if a drift met a fault | It would pass a job that copied the odd rank over a living one |
| Draw no such plans | Nothing would test what the survivor's job ends with |
| Accept one further model, and only if the strikes that fired explain it | Chosen |

That model is the one of a job whose ranks all made the change, with every kept checkpoint. It is accepted
only if the first fault from the drift on killed all the other ranks, before their states were next due to
be compared. Under `balance` a rank may lag by any number of steps, so there it is enough that each of the
others was killed. Under `--recover origin` it is never accepted. The same plan with a third machine, with two
workers on each, or under `--recover origin` exits 4, and those are tests.

### What the check lacked

| Gap | Now |
| --- | --- |
| Machines had unlike sizes, but the reference takes each step's slot count from the record. So a fault that changed the size could not fail | `--same-size`, and the rule `size` |
| Only coordinators came back with an old disk | So do agents |
| No device. No evaluation, spare or resize under `train` | `training.py` has them. The twin stays on the host |
| Large vectors had 16 exponents, which is too kind to a coder of exponents | Stretches of zeros, of bfloat16's values and of any bits |
| Only whole machines followed | `short_jobs --alone` |

The new choices come from generators of their own, or after the old draws, so a seed keeps its faults.

### Findings

| Finding | How it showed | Now |
| --- | --- | --- |
| **Other bits, with exit 0.** After every process was killed, the same commands let a smaller spare take the place of a machine that was one time-out late | The first run of `--same-size`, seed 4 | Fixed in 20296e1, with `test_sizes.py` |
| **On torch 2.4, `train` crashed for any program with a scheduler**, both examples among them | The first run of the tests on 2.4.0 | Fixed in 7253849 |
| On torch 2.4, restoring complex128 to a device was a segmentation fault. A snapshot aligns values to 8 bytes, and that version copies them as if to 16 | The same run | Fixed in 85dcb82 |
| Under `balance`, a healthy machine that had stalled once kept one slot for each worker. The body's fixed cost of about 10 ms then made it look slow for each slot, and after 150 steps it was swapped for a spare | Seed 5768650 of `--followers --calm`: 11 workers for 8 ranks | Fixed. It gets its even share again before a swap |
| A `prepare=` process that crashed was reported only as a reset connection | A mistake in the check's own program | Fixed in a1895c4 |
| An agent filled a pool of 32 threads over its first hundred faults. A soak of 100 faults took that for a leak in both of two runs, and one of 300 passed by as little as three threads | Timing the soak | The pool has eight, since daeda7a |

The last may be the slow test that once failed unnamed, but nothing shows that it was. The frozen heap's program,
which once exited 70 while its source was being changed under it, held in 50 runs of five jobs each, half of them on
3386a56.

Three tests resume torch runs that releases stored under torch 2.13. On 2.4 they stop, and name the scheduler's
state. Another version is not promised the same bits, so `make test-old-torch` leaves that file out. `Adagrad`
gets the plain update there, and its test now allows that below torch 2.5.

Wrong guesses: that the first small test of the spare's size would fail. It passed, because a time-out of 60 s
made the job wait for a checkpoint's holder, and it took a short one to show the fault. And old agents' disks,
the device and the rough vectors found nothing.

No test was eased between 1be15ef and 3386a56. Those five commits add tests, seeds and a reset of cached clients.

### The runs

Each had fresh seeds, and none was run again for a better verdict.

| Commit | Run | Result |
| --- | --- | --- |
| 0c809e9 to 9d67d52 | 48 runs of `tests.promises` and its parts | 47 held. The other is the healthy machine's swap |
| 3934338 | All 17 parts, with the upgrade from 1f57569 | All held, in 997 s at three at once |
| 3934338 | The tests of `make test-old-torch` | 895 passed, and 45 were skipped |
| 3934338, 92cc544 | `tests.soak --faults 1000`, seeds 29524000 and 17521000 | Both held, in 285 and 260 s |
| 3934338 | The simulator from 29524000: 10,000 of `followers`, 5,000 of `alone`, and about 17,000 of `job` | **Five hung.** `job` was ended once that was mended |
| 92cc544 | The simulator from 17521000: 100,000 of `job`, in 779 s on 14 cores | **Three failed** |
| 92cc544 | 10,000 of `followers`, 5,000 of `alone` and 20,000 of `ledger` | **Five of `followers` failed** |

| Seeds | What the simulator found | Outcome |
| --- | --- | --- |
| `followers` 29525320. `job` 29536989, 29538820, 29540897, 29541223 | A hang. A machine that needed the state after the last step lost a piece of it, and nobody timed it out | Fixed in ced10ee |
| `followers` 17523600, `job` 17554183 | A view that began just where a replay ended skipped the comparison with the ledger's state, so a program with hidden state was not stopped | Fixed in 6de93ef |
| `followers` 17522034 | A hang at the last step's checkpoint, after a replay of that step | Fixed in 4b03820 |
| `followers` 17522159, 17526196, 17527671 | A checkpoint counted while a follower still owed an earlier pass, which a resume from it would skip | Fixed in b98d1f7 |
| `job` 17599912 | A stop in mid-replay saved a checkpoint at a step whose state the ledger does not hold. A program with hidden state made it wrong | Fixed. Such a stop now halts at once, and saves nothing. Replaying on to a recorded state would take up to 64 steps of a scheduler's grace period |
| `job` 17571359 | A spare that a new leader first heard as the job ended was taken for a resume | By its trace, [a stated limit](../docs/failures.md#limits) that the referee does not allow for |

None gave a correct program other bits. The real processes met none of these in under three hours of runs,
and 400 seeds of each scenario had passed just before. The commonest needed about 4,000 seeds.

One run of seed 5 with `--mix brief` broke the rule "slices": after a resize, four new workers were called as rank 0
with slot 0 alone, where that rank has two. That is the short proof of [newcomers.md](newcomers.md), which the rule did not know.
It now accepts that one share, and only from a new worker that also began the step under another rank.

A review found that the mend of `job` 17599912 leaves one way open. `--until` with a step that the job has passed still
saves the replayed state, which only the results may have checked. With a program that had been changed to drift, that
checkpoint was wrong and counted. Refusing would take a documented use from correct programs, and checking it means replaying on
to the next recorded state before the checkpoint counts, which is not built.

## The release of 0.4.0

No source file has changed since 90b2914. No run was repeated for a better verdict, but for those that the table names.

| Commit | Run | Result |
| --- | --- | --- |
| 90b2914 | 11 runs of `tests.promises` and its parts, without `epoch` | All held |
| 90b2914 | `tests.soak --faults 1000 --seed 42000001` | 490 views, and the digest and the state of a run without faults |
| 90b2914 | The simulator from 42000000: 100,000 of `job`, in 1,232 s on 16 busy cores | **Two failed**, and both are open: `bugs/resume-after-shrink-grows-late.md` and `bugs/failed-replay-pass-skipped.md`. An earlier start from that seed was lost to a full disk |
| 0e057a3 | From 41100000: 4,000 of `job`, 2,000 of `followers`, and 1,000 of each other scenario | **One of `alone` failed**, and is fixed: `bugs/finished-job-called-mismatch.md` |
| 9f3c691 | `upgrade.py` from d97963f, 1f57569 and 6cfad21, without `finetune` | 9, 10 and 8 programs kept their digests. The last release has no `balance`, so that program could not start there |
| 9f3c691 | A wheel and a git URL, each in a new environment, and a real Slurm | The README's digest in all three. The tutorial ran from the wheel |
| 9f3c691 | The tests of `make test-old-torch` | 1,300 passed. Nine failed with C modules that had not been rebuilt, and passed once they were |

## Blocks, sharding and encryption

Programs written for this check ran on real processes on one host, with states of up to 60 MiB. Each printed a hash of its weights,
which was compared with that of an unbroken, unsharded job of one worker. Eleven jobs met 140 random faults: kills, pauses, resizes and stops, some
set off by a block's draft appearing. After each exit, every checkpoint past step 0 that `status` listed was loaded and compared too. Three of the eleven ran after the fixes.

| Promise | What was tried | Verdict |
| --- | --- | --- |
| A checkpoint that counts is whole and right, and pruning spares the named and kept ones | Those jobs, with a shared folder, with none, and one on SeaweedFS. Old and empty disks | Held |
| A damaged block costs only a replay | Blocks of the last and of a named checkpoint, both copies of a frozen one, and pieces | Held, but for **`bugs/finished-job-keeps-lost-piece.md`, which is open** |
| Forks, copies and new folders stand alone | A 33 MiB run of 0.4.0 was resumed, moved to two new folders in turn, and forked. Each source was then deleted | Held |
| `export` and `load_state(keys=)` give the saved values | Tied, transposed, expanded, sparse, complex and 8-bit tensors | Held |
| Sharded bits depend on neither size nor faults | One to three copies, `balance`, `break`, `evaluate`, a schedule, edits in the pass, steps with no update, `--skip`, `replay`, `--recover origin` | Held |
| A job cannot go on with another `shard` | A resume and a fork without it | **The fork exited 0 with another model.** Fixed: `bugs/fork-dropped-sharded-state.md` |
| Ranks that drift apart stop the job | Rank 0 alone halved a sharded weight | **Exit 0, with a model that depended on the size.** Fixed: `bugs/new-weights-hid-a-drift.md` |
| A newcomer gets the job's state | First weights that differ in two elements, equal blocks, and a second kill 1 to 4 s after the first | Held |
| A result that is not copied keeps its value | Kept views, forked children, writes through its address, a kill | Held |
| Forked roles behave as new processes | Every job above, and a launcher with no standard streams | Held |
| No nonce or key is used twice, and no byte before its tag | The handshake, the frames and the data threads were read. Nothing was run | No fault found |

Both wrong answers came from a user's mistake, and none from a fault. The random faults hit only NumPy programs with one
coordinator, and no kill was aimed at a transfer's middle. `train(shard=True)` was only stopped, resumed and forked, in float32.
One warning was false: a torch loop that assigns to its parameters' `.data` is told that it carries its optimizer outside `state`. Its resume had the right bits.
