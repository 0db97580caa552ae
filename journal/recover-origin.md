# A run without faults restarts nothing, and one exact way to recover

This follows `proofs.md`, and undoes three of its decisions.

## The problem

Of 64 small correct programs, five lost or doubled their output with no fault at all. The cause was
the self-test, which restarted a rank at step 2 of every new job. A rank that collected rows wrote 304
of 320. A lone worker's script began three times, and a log opened with `"w"` lost two steps.
`proofs.md` had seen this twice and kept the test, on the argument that a real fault would do the same.
That argument was wrong: most short runs have no fault, and their users trust the output.

## Where the self-test goes

State outside `state` can change a result in two ways. If one worker loses it, the ranks come to differ,
and the comparisons stop the job. If all lose it alike, at a resume, nothing differs. Only the second
needs a test, so the test belongs after a resume.

| Option | Outcome |
| --- | --- |
| Drop it | Every other check still holds, but a counter that a resume resets goes unseen |
| An extra worker with no slot, which is restarted in place of a real one | It runs the script's start and its passes once more, so it can overwrite the program's files |
| Two steps after the restore, as in a new job | Our first plan. After a stop the job replays one step, so the rank would lose one new pass, and a best value that was set in it |
| At the first new step | Kept. The rank loses only replayed passes, so it is like a worker resumed from a later checkpoint |

The last needed a change that also simplified the rule. A resumed worker used to be trusted only after
two commits, so a test at the first new step would have found no live donor, and resumed again. But
those two steps proved nothing about that worker: the ledger checks the replay whoever holds the state.
Now all workers of a resume are trusted from the start, and the count of steps, the excuse for a
checkpoint at the cursor and the case for a fork all went. What is left is the table in
`protocol/leader/integrity/proofs.py`.

A failure in the loop's pass leads to a resume, and the restarted rank may be the one that fails. To keep
that from repeating at every step, one set of agents is tested once.

A run can be killed while the test holds a step's results. The independent check showed that those results
then forbade a change to that uncommitted step, such as a new batch size. A change of program or plan now
drops them.

The price: the ranks' hidden counters differ by the length of the replay, often one step. A counter
whose period divides that length is missed. The test finds mistakes, and proves nothing.

## `--recover origin`

Only a dead process knew its own variables, so only a replay from step 0 can rebuild them. The mode is
one invariant, which the simulator checks: no worker is ever given the state of a later step.

We first meant to decide that at the roll call alone. A worker can die between its agent's answer and
the new view, and a machine that missed a commit has its workers replaced on entering the view. So the
leader looks again just before it admits workers. A new leader or a broken link loses no worker, and
costs no replay.

Five tests had been marked as expected failures, since no proof can see state that has not acted yet.
Under this mode four end with their twin's model, and the fifth, a drift, is stopped. It is not the
default, because a fault on the second day would cost two days.

## How much a resume replays for named data

A job whose loop carried any named variable replayed from step 0 for its first 1,000 steps or ten minutes.
One resume took 641 s for a variable that held a thread. The bound is now a minute of committed steps,
and the log says that a longer job would lose the data. A job that was stopped for other bits keeps the
longer bound, since there the harm is known.

## A lone survivor is kept

`drift.md` restarted a lone survivor whose state had not just been compared, for fear of copying a drift.
That had two costs. With two workers and 64 MiB every kill replayed from the checkpoint, 21 s where
0.2.0 lost 2. And the survivor is the last holder of the hidden variables: discarding it turned a stop
into exit 0 with another model.

| Option | Outcome |
| --- | --- |
| Let the new worker replay alone, and compare it with the survivor | Exact, but the job still waits for a replay |
| Compare a two-worker job's states at every step | About 150 ms a step at 135 million parameters, by the speed of the hash |
| Keep the survivor | Kept |

So a drift of up to 64 steps is copied if the only other rank dies. That takes a program that breaks a
rule, and `--recover origin` stops it.

## A proof costs one compute

The witness ran its body three times in a step with a replacement: once before the fault, once more
with hashing on, and once as a stand-in, to agree with itself. But its agent keeps every contribution
until the commit. The agent now hashes those, and the new worker adds up the witness's slots as a real
run would and hashes what it would have sent. A test counts the calls: the witness has none extra.

That also ended a harm that the old proof did. A generator that was first used in the very step of a
kill had been drawn from twice more by the witness, and the job stopped. Now the hashes differ, the step
goes on trial, and the job ends with the unbroken run's model.

The stand-in always sorts its small keys. A worker that has seen packs differ sorts them, a new one does
not, and unsorted packs that differ travel as smaller sums, which would hash otherwise.

The simulator then found a hole that 1f57569 has too, in one seed of 3,000. A disputed step's noted results
come from a restored worker. If that worker died during the trial, its successor lost the same state,
reproduced them, and they were committed. Such a worker now needs a witness as well.

With `balance` a worker's slots are not known ahead, so the proof is on slot 0, which the witness hashes
as it computes it.
