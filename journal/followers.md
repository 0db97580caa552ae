# Going on without one machine

## Problem

`benchmarks/gaps.py` strikes a job with `balance`, 8 machines of 2 workers, steps of a third of a
second and a program that takes 4 s to start. At 1f57569 the longest gap between two steps was 11
steps for a killed worker, and 41 for a machine that was cut off. None of that time was work. It was
a time-out, a program's start, or a roll call that waited for an answer from the dead.

Time-outs were long because a wrong suspicion killed workers. But any worker computes a slot to the
same bits, so a suspicion need cost only some work, if the suspect can come back as it is.

## Choice

A machine that is late, lost or new **follows**. It keeps its ranks, holds no slot and has no vote.
Its workers run the body with no part, are handed the committed results, and run the pass. The
worker library does not know of it, since a rank with no slot was already legal.

| Longest gap, in steps | 1f57569 | Following | And lingering, and invitations |
| --- | --- | --- | --- |
| A killed worker | 11 | 1.9 | 1.3 |
| A worker that hangs for 6 s | 14 | 3.1 | 1.8 |
| A killed machine, restarted | 17 | 2.2 | 1.9 |
| A paused machine | 38 | 2.8 | 2.0 |
| A machine that is cut off | 41 | 3.1 | 1.9 |
| Growing by a machine | 13 | 2.3 | 1.5 |
| A swap | | 2.6 | 2.6 |

These are single runs on a busy 32-core machine. The slots sleep, so the load matters little.

## The decisions inside it

**Ranks stay, and only slots move.** Dropping the late machine from the view needed no new code, as
the job could already shrink. But it renumbers the ranks, so two live processes would be rank 0, and
every survivor's assignment would change and be computed again.

**Who follows is in the directive, and not in the view.** Covering in the middle of a step needs a
new attempt, and so a view. Coming back does not, and neither does relieving a machine that is about
to restore a worker. Those happen between two steps, with no roll call, no ledger entry and no new
connections. The view says only which machines may be `behind` its first step.

**An attempt sees a view of the contributors alone.** Plans, packs, vote teams and the C threads are
unchanged. The first design gave each plan a list of machines to leave out.

**The unit is a machine.** Under `train` a machine's workers share one copy of the weights, so a
worker that lags would see them move. A worker that has no state yet is a different case: it is just
*absent*, and is admitted at whatever step its machine has reached. So a job of one machine does not
wait for a program's start either. It cannot cover a hung worker.

**Results are pulled, after the commit.** Sending them along with the exchange would save a follower
one transfer of latency. It would also put a suspect machine back into every route, which is what
must never hold a step up. Committed results are true in any view, so these messages need no fence.
Every machine keeps the last step's, because the late one may have voted and missed the commit. Each
step is asked of another machine.

**The leader bounds the memory,** by naming the first step to keep. At the bound, a follower in a
pass or making progress is simply made a contributor again, so the job waits for it under the usual
deadlines. One that is silent, or stuck in a body, loses its results and is restored afresh.

**Lateness is judged in two stages.** The step must be overdue by the ledger's recent commits, which
a new leader knows too. Then a poll must show that half of the machines are waiting. Without the
poll, a step in which every rank evaluates would look like many late machines.

## Adding to what is computed

At first the survivors ran the whole step again with more slots, since a body that has left its loop
over the parts cannot take another. That is the middle column above. Three ways to avoid it:

| Way | Why not, or what it costs |
| --- | --- |
| Keep the old contributions, and run the body again for the new slots only | It fails for any body with a second round, whose old slots must contribute again. `train` is one |
| Run a second body inside the first, or on a thread | The program's gradients, hooks and generators are in use. A body may be repeated, but was never promised to be interleaved |
| **Leave the worker's last claim unanswered** | One more message for each worker and step, and code after the loop starts later |

A worker *lingers* until the result of its own last contribution has come, which shows that every
machine has got that far. Waiting for all of its keys would end `backward`'s overlap of the division
with the exchange. A program whose slots contribute one key partly inside and partly after the loop
would wait for ever, so when every machine is idle the leader lets the workers go, and rests the
mechanism for a number of steps that grows fourfold. Steps of under 20 ms do not linger.

## Where the job still waits

- **At a checkpoint, for a follower that owes passes.** A resume would skip them, and if one of them
  had failed, the job would seem to succeed. For the same reason a commit does not record the state
  as checked while such a follower exists, so `step.replayed` stays false for those passes.
- **At the loop's end, a `break` and a stop,** where every rank must run its last pass.
- **Without `balance`.** A program may assume that its rank has a part, and a newcomer beside the
  old rank would run the same passes twice. So a spare only starts the program early, on an
  *invitation*, and the state is copied while the job waits.
- **For a body that fails with no part.** The manual has always allowed that a rank has none, but with
  enough slots it never happened, so such programs exist. The follower's workers are replaced, and if
  the new ones fail there too, the leader warns and covers no more.
- **For a swap, one step more than it should.** The view ends when all have voted, so that the
  leaving machine is in no pass. By then no worker lingers, and the step is computed again.

A replaced worker runs no pass for the steps that go by while it starts. Holding its machine at the
step of the fault would lose none, but 20 s of results at 64 MiB a step is about all that is kept,
and past that bound the machine's other workers would be lost too. The log warns of it.

## What went wrong on the way

- A machine that jumped to a fetched state kept the digests of its last attempt, and halted the job
  for "other bits". The simulator found it in 2 of 1,500 seeds.
- After a `break` only a machine's first worker keeps a state to give. If that one died, its machine
  counted as having a state and could not donate it, and views followed each other without end.
- Checkpoints were held back by a test that ran once a tick, after the one that records them. A named
  checkpoint on a quick disk slipped through. A test on real processes found it, and the simulator's
  referee now checks the rule itself.
- A follower that returned just after a checked step was given no witness, so each step was aborted
  once. The job still ended rightly, which is all that the referee asked. Ten real machines showed
  it. The stories now count views.
- The first simulated scenario had the usual time-outs of a second, and they fired before lateness
  did: 39 covers in 400 seeds. With longer ones, and faults that last a few steps, there are 117.
- A brief roll call let a new leader go on with whichever machines had answered first. The wait now
  grows with the work that the silent ones would leave.
- A late machine that had no slot anyway kept its run, whose last claim only an attempt answers. A
  deadline ended the wait, so the simulator saw a right result. An independent check with stalls
  alone found it. Simulated jobs that only stall must now meet no time-out and keep every worker.
- Metrics travel with votes, so a rank that was late *because* it evaluated lost that very result.
  A follower now keeps its metrics for its next vote.
- The leader believed a follower's last heartbeat, however old, if it showed no state. But a vote
  needs no heartbeat, so a machine could get its state, run steps and be cut off between two of them.
  A checkpoint then passed it by (`followers`, seeds 17522159, 17526196 and 17527671). Believing only
  recent heartbeats [was not enough](bugs/02-checkpoint-passes-a-newcomer.md), and now every follower counts as owing.

`newcomers.md` later took the donor's copy, the proof and the swap's repeated step out of the job's way.
