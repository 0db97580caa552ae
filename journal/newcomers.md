# A newcomer that no step waits for

This follows `followers.md` and `proofs.md`. Figures are from `benchmarks/gaps.py`, in usual steps,
unless they say otherwise.

## The problem

A newcomer started the program in the background, but all the rest was done inside the step in which
it entered. A swap also repeated a step. This is a trace of that step for a Llama of 135 million
parameters, on one busy machine of 4 workers and 4 slots, where a step took 2.0 s.

| | Seconds |
| --- | --- |
| The last pass, which every step has | 0.4 |
| The donor copies 1,540 MiB into fresh memory | 1.4 |
| The new worker restores it, and digests it | 1.4 |
| It waits for the step's results | 0.9 |
| It computes its proof, with cold memory | 3.3 |
| It digests the state again | 0.2 |

## Choice

**The proof is on committed work.** While a follower has a new worker, whoever computes slot 0 also
hashes what it contributes. The digests travel in the votes, and after the commit the leader sends
them to that follower. Its new workers repeat the slot before they apply the step. That also warms
their memory. No witness computes anything, and the step of entry only compares the states.

A follower's proof never halts the job by itself. A correct program can fail in it, such as by writing
to a file that only rank 0 has open. So a worker that differs becomes *doubted*, a new row in `TRUST`,
and its next vote puts that step on trial, as a dispute with a witness does. We first meant to let it
just try again before a witness. But another processor may differ on one batch and not on the next, and
a difference that has been seen must not be forgotten.

A proof that ends early, because the slot needs a group's result and followers get none, counts for
nothing. That worker enters before a witness, as all did before.

**On a job's only machine, the new worker follows alone.** The agent keeps each step's results in a
backlog for it. Its run for an old step is held apart from the attempt, which so needed no change.
`followers.md` had made the machine the unit because under `train` its workers share the weights. But
a worker that has just been restored has its own copy, and it keeps that until it has caught up: the
agent answers its meetings with nobody else in them.

**The donor maps its memory ahead,** as for a checkpoint. A machine that is starting tells its donor so,
and on the newcomer's own machine the agent knows. The copy of 1,540 MiB went from 1.37 s to 0.35 s.

**A swap ends the view after a commit.** It used to end when all had voted, so that the leaving ranks
were in no pass, and the step was then computed again. Now the roll call waits for those ranks to end
their pass. A pass that takes longer than a step puts the swap off, since the roll call has no
deadlines with which to tell an export from a hang.

**Without `balance`, a planned change proves slot 0 alone.** The agent can only hash whole subtrees of
what a witness has sent. But at a swap or a resize the witness has not begun, so it hashes slot 0 as it
goes. With four slots a worker, the newcomer computes five where it computed eight.

**And the donors copy first.** With that proof such a step still took 2.4 to 2.7. The newcomer's request
reached the donors just after they had begun their bodies, and a worker hears nothing while it
computes. A machine that the view makes a donor now takes its copy before the body.

## Figures

Single runs on a 32-core AMD EPYC. It was quiet for the last column, but for the two figures with a star.

| Longest gap, in steps | Before | Now |
| --- | --- | --- |
| A killed worker of the Llama, with `balance` | 4.1 | 1.6 |
| The same without | | 3.7 |
| A swap, with `balance` | 2.6, and 3.9 to 4.6 in earlier runs | 1.5 |
| The same without, where the slow machine's steps take 1.8 | 4.2 | 1.6* |
| Growth, with `balance` | 1.6 | 1.3 |
| The same without | 3.0 | 1.5* |

On the busy machine, where the first column was taken, the Llama gave 1.8, 2.0 and 2.9. We have no trace
of the last.

`experiments/machine_returns.py` runs the GPT on six machines of 8 workers and four cores each, all on
that one, with one slot a worker. A usual step takes 0.9 s. Both rows are single runs, and the host was
busier during the first.

| | A machine is killed: its step of return | All steps lost | A worker is killed: the same | All steps lost |
| --- | --- | --- | --- | --- |
| Before | 2.9 | 7.0 | 1.9 | 3.4 |
| Now | 1.5 | 3.1 | 1.4 | 2.3 |

Two thirds of what is still lost is the nine steps of 1.2 in which the machine is away. On four cores
the ninth slot of a machine costs a fifth of a step, however many machines there are. The proof keeps
a machine away for a step or two longer, at that price, and saves more than a whole step at its return.

## What lost

| Option | Outcome |
| --- | --- |
| On one machine, keep the proof in the step, but give the new worker no slot of its own | Built first: 4.1 to 3.8. The cold proof and the restore are the cost, and its own slot was little. It also gave a rank no part where it had always had one, which a body may fail on. Deleted |
| Queue every missed step on the worker's link at once | No backlog in the agent, but the life cycle's events would come late, and the agent could not say in which pass a worker had failed |
| Let the donor follow for a step while it copies | The others would carry its slots, which costs more than a copy into mapped memory |
| Let the leaving machine finish its pass after it has left | No wait, but a failure in that pass would reach nobody |
| Without `balance`, let the spare follow beside the rank that it replaces | Two processes would run one rank's passes, and write its files twice |

## The floors

- **Four slots on three workers take two rounds.** While a worker of the Llama is away a step cannot
  be under about 1.6, whatever the protocol does. More slots lower that.
- **Likewise a machine that follows:** 64 slots on 14 workers are five rounds for four, or 1.25.
- **Without `balance`** a rank's work cannot move, so its step holds the copy of the state, its own
  slots and a proof. With one slot a worker that is two computes, and one would mean no proof.

## What went wrong on the way

- A new leader's first directive does not say that the job balances. A commit that agents learned of
  from it was not kept for followers, which were then restarted and lost their passes. The model was
  right, so the simulator had passed it. A new test on real processes counted the restarts.
- We took the slow step of a resize for the proof, and shortened that first. Only a trace showed that the
  donors were the larger part.
- If the others took a `break` while a worker was still behind, they stood idle, and the leader halted a
  correct job because "the others went on". The simulator found it in one seed of 2,100. Our test on real
  processes had let that worker go before the leader asked.
- At first such a worker waited for a step at which the leader had ordered a comparison. But a full
  backlog makes it enter at any step, and then nobody compared its state: one seed in 6,000. Now its agent
  orders the comparison, which is also less code.
- The simulator's jobs of one machine seldom lived to see a worker follow alone: not one shared update
  in 400 seeds. A scenario of its own has 293 in 600, and finds four planted bugs within 300 seeds.
