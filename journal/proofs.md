# A restored worker proves itself

`recover-origin.md` later moved the self-test, and took the witness's extra runs away.

## The problem

0.2.0 promised that a program which is not deterministic is stopped. But it only compared a step
with an earlier run of that step, and most recoveries have none. A resume began at the cursor and
replayed nothing. A replacement computed slots that nobody had finished. So a generator that lived
across steps, a forgotten `eval()` or a learning rate outside `state` gave exit 0 and another model.
A review ran 15 such programs through `samestep replay`: all 15 were stopped, but 7 only by the state
after the update. A proof therefore has to cover the update, and compare the whole state.

## After a resume

The job starts from a checkpoint below the cursor. It must also be below a step at which the ledger
has a digest of the whole state, or the update would go untested. `History.provable` is that bound.

| Option | Cost | Outcome |
| --- | --- | --- |
| Always replay from the last periodic checkpoint | Up to `--checkpoint-every` at each preemption | Kept only for extending a finished job, which is rare |
| On a stop, run one more step, and save before and after it | A step and a checkpoint | Not needed, see the next row |
| On a stop, save the step that is being voted on, before its commit | A checkpoint | Kept. The workers still hold that state |

Two mistakes came out of this.

- A stop's two checkpoints filled `--keep-checkpoints 2`, and only the earlier could start a resume.
  One damaged file then meant a replay from step 0. Checkpoints that cannot be proved yet no longer count.
- We first refused the checkpoint at the cursor outright. The independent check kept only that file,
  as people do, and a run that 0.2.0 resumed was lost. It is now the last resort, with a line in the log.

The simulator found two more within 1,500 seeds. Both came from taking "the cursor is at the limit"
for "nothing is left to prove", when the last pass of the loop had yet to be seen to end.

## After a live replacement

The state of the step before is gone, so the proof must look forward.

| Option | Why not, or why |
| --- | --- |
| Run the step twice, the second time with the ranks' slots rotated | Every rank computes twice, and the trial needs an attempt's name of its own |
| Also replace a survivor, and compare the retry | It needs no standing in, but doubles the gap, and never tests the new worker's own machine |
| New workers run the body again as another rank, and only hash what it contributes | Kept. No vector moves, and the hashes travel in the votes, which are compared already |

Whose work to repeat mattered more than we expected.

1. We began with the new worker's own rank, because the survivor can then work while the newcomer
   starts. But with one generator for each slot, the survivor's generator for that slot is as fresh
   as the newcomer's, and they agree. Only the survivor's own slots have a past.
2. With the survivor's rank, a generator that is first used at the very step of the kill still passed.
   The survivor had drawn once before the fault and once after, and the newcomer once for its own
   slots and once for the proof. So the witness now runs the body twice and must agree with itself.

Hashes that differ do not stop the job at once. Programs that build their data from `RANK` break the
manual's third rule, but they survived kills in 0.2.0, and our own habit in tests is to write them.
So a dispute puts the step on trial: the ledger notes the results, every worker restarts from a
checkpoint under its own rank, and the replay must arrive at those results. A spare that computes
other bits fails that replay, and hidden state fails either the replay or the noted results.

A worker that is outside one of the witness's groups cannot get that group's result, so its second
call ends there. The proof then covers the contributions up to that point.

## The self-test

It reuses the trial: step 2's results are noted, the last rank is replaced, and the step runs again.
Nobody stands in, so a program that depends on its rank passes.

The hard question was whether the replaced worker should stay.

| | It stays | Every worker restarts, and then again from step 0 |
| --- | --- | --- |
| A counter, `enumerate`'s index or a gradient kept outside `state` | Stopped as drift when it first acts. 5 of 5 such programs were | Unseen, unless it acts within the test |
| State that only rank 0's slots use | Unseen | Seen |
| A run with no fault | That rank loses its lists, and a generator that it draws from only now and then | Unchanged |
| Starts of rank 0's script | 1 | 3 |

Two independent checks both showed the third row with real programs. One collected predictions on
each rank with `state=None`, and wrote 234 of 250 rows. We kept the worker all the same, for the first
and last rows, and because any real fault would do the same to such a program. But the self-test now
says what it does in the log, and a job with no state has none.

A lone worker has no survivor to drift from, so there the first row's gain does not exist. Our first
version resumed it from step 1 and went on, and a gradient kept in a plain variable lost step 0's
share with no fault at all. It now ends by beginning again from step 0.

A job that was stopped for other bits, and then simply run again, used to resume from a checkpoint
on all ranks alike, and finish with another model. Within its first 1,000 steps it now begins again.
That rule at first swallowed the self-test's own restart too, so the second run passed it. A test
that we had weakened, and that the independent check made us restore, showed it.

## What the proofs cost

Four workers on a busy 32-core machine. The tiny model's figures are medians of three runs, and the
others are single runs of a model of 135 million parameters whose steps took about 2 s.

| | Tiny model | 135M |
| --- | --- | --- |
| The self-test, once | 0.11 s | 6.5 s |
| A resume, to its third new step | 5.4 s, against 5.9 s in 0.2.0, which is noise | 23.2 s, against 21.6 s |
| A live replacement: the witness's slots | 3 ms | 1.7 to 3.0 s |
| The same: digests and checks in each of the next two steps | | 0.3 s |

The simulator later found two more holes, one seed in thousands each. With `balance` and fewer slots
than workers, the self-test restarted a rank that got no slot. And a worker that died between its
agent's answer to the roll call and the new view was never counted as having missed the `break`.

## What no proof sees

A variable outside `state` that acts later is reset on all ranks alike by a resume. We first wrote
that down as a limit. An independent trial then showed how ordinary it is: with one worker, 13 of 37
mistaken NumPy programs ended with exit 0 and another result, among them a patience counter,
`best = inf`, `islice` and `enumerate`.

| Option | Outcome |
| --- | --- |
| Hash every variable of the loop's frame, and compare after the replay | Nearly every real program is flagged, for a timer or a running loss |
| Save and restore those variables | They differ by rank, and `enumerate`'s count cannot be set |
| Replay every short job from step 0 | It hides the fault until the job is long |
| Read the bytecode for copies of the model that are used after the loop | Built first. It stopped averages and best weights, but could not tell a decision from logging |
| Read the loop's source for what decides anything, and watch which of those change | Kept |

The analysis is an estimate, so its answers only stop a job in the one precise case, a copy of the
model. Otherwise they cost time: the variable is named at once, and a young job resumes from its
first step, which is right by construction. A long job only says what it lost, since a wrong guess
must not cost days.

Still missed: a variable that only a called function touches, rank 0's own `best` after a live
replacement, an edited configuration file whose value acts later, and a generator that one slot
draws from now and then.
