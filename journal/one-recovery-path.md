# One recovery path: call the roll, then append a view

## The problem

The design lists eleven kinds of fault, plus the first start and resizing. A handler for each would
have had to be right when a second fault strikes during it. They all ask one question: who holds
the state of which step?

## Options

These were weighed on paper, by looking for counterexamples. Only the last was built.

**Decide from the latest heartbeats.** No extra round trip. But a beat can be older than the last
view. Before step 0 commits, that gives a wrong model: agent A holds rank 0's initial state from
view 1, view 2 starts afresh with another random state, and A's late beat still says "I hold step
0". Fencing beats by view number amounts to waiting for fresh ones, which is a roll call.

**Heal a dead worker inside its machine, with no view.** It would save one retry of the exchange,
about half a second an hour at the target. It needs a second way to withdraw a half-sent
contribution. Not worth it.

**Rewind a worker in place when it falls out of step.** The user's loop would see step numbers jump
backwards, and `load_state_dict` would have to undo optimizer state that did not exist yet.
Replacing the process costs a standby's start (`starting-workers.md`), and lets a worker's life be one line: it is admitted
once and then only moves forward.

**Call the roll, then append a view.** The leader stops accepting votes, and every member answers
after applying the last commit. So no member ever skips a view, and "the standing moved on from an
attempt in which I voted" is all the proof of a commit that an agent needs.

## What follows from it

- A first start is a recovery whose source is rank 0's program. A resize is a roll call at a step
  boundary. A new leader calls the roll too, so it needs no knowledge of a replay in progress. That
  repeats one exchange for each change of leader, which we accepted.
- The retry lives in the agent. It keeps the contributions and sends them again, so a surviving
  worker is never told, and computes nothing twice.
- Step 0 does not commit until the initial state is a checkpoint. Otherwise a program with an
  unseeded model could commit steps that nobody can replay.
- A planned resize rides in the commit before it, as `next_slots`. We first meant to append the
  commit and the view together, but a leader can die between two entries.

## What we got wrong

- We took the first view after a restart as final. The outside check restarted four agents, and the
  two that registered first had only the initial checkpoint. The job replayed 900 steps while the
  final checkpoint sat on two spares. The leader now abandons a replay when a later checkpoint
  turns up.
- We checked that the body leaves the state alone, but not the code between `join` and the loop. A
  program that loads pretrained weights there would, after a clean stop, have reset every rank
  alike, with no replay to notice it. That is now refused on the first run.
- A rotating slice found drift in a 128-byte state one commit late, because it rotated over keys.
  A small state is now digested whole.

`fault-tests.md`, `simulator.md` and `independent-check.md` list the other bugs.

## Three late repairs

`tests/simulation/test_job_stories.py` has a story for each.

**Waiting for a checkpoint.** After every worker was lost, spares could start from the program's
initial state a moment before the machines with the checkpoints came back. A seeded program then
jumped forward, but an unseeded one halted. The leader now waits one machine time-out first, also
when every copy is in fact gone, since it cannot know who else has one.

**A read that hangs.** Failing the read after a time would turn a slow sole copy into a replay from
step 0. So the agent only reports that its disk is slow, and the leader does without it if another
machine has the file. The report never clears, or slow disks could displace each other for ever.

**A spare that sleeps through the end.** One rule would be that an agent leaves if it has heard a
standing from before the halt. But a deposed leader may give such a standing to an agent that was
started to resume the job, which would then exit 0 with nothing done. Instead the halt lists every
agent that its leader ever heard. That misses a spare that has been silent since an earlier leader.
