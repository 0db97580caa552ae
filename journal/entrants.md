# Entrants: a ready newcomer has slots in the next step

This follows [`newcomers.md`](newcomers.md) and [`entering.md`](entering.md), and is the third piece of [roles and dealings](roles-and-dealings.md).

## The problem

In `benchmarks/churn.py` an unsharded pool made 56%, 61% and 32% of a fixed pool's steps, and torchft 74%. An account of each machine's time showed the largest loss: 8 steps in which a machine was ready, and waited to enter.
It followed for two steps first. Meanwhile it owed passes, so it also put off checkpoints and the next resize, and the loss of all machines then cost a long replay.

## Choice

A machine whose workers wait in `join` at the start of a step is not covered in it (`leader/membership/entrants.py`). It is `behind` as before, and gets its state as a follower does.
So it needs no view of its own, and if it is late it simply goes on as a follower.

| Part | Why |
| --- | --- |
| The directive names its donor, which copies the state before it computes | A request comes just after the donor has begun, and a worker hears nothing within a block of slots. This also serves a replay, and a step that needs every rank |
| It repeats slot 0 before a witness | There is no committed step whose state it has |
| It has fewer slots, by one for the proof and by the time of an entry | So the others do not wait. With under two slots a worker it follows, since the proof would lengthen the step |
| That time begins at 0.5 s, and rises by whatever an entry's step takes longer than the one before | It then includes the copy, cold memory and compilation, none of which the leader could work out |
| One with no state when the others run out of slots is covered, and the next few follow first | The others then compute what they would have in any case |
| A machine that has missed a pass supplies no follower with that step | Followers compare their passes with their supplier's. Before, no such machine could vote beside a follower, so an entry would have barred every cover in its step |
| A machine that is level and not trusted yet keeps its slots across a view | A roll call takes it for one without a state |

A sharded job cannot cover. There an entrant is `needy` as before, and has slots [only if that pays](weights-from-everybody.md#slots-in-the-first-step).

Three smaller changes came from the same account.

- A pool invited a spare only after 2 s in which no other had come. That was half of a start in the benchmark, and arrivals in quick succession put a resize off. A pool now invites at once, also while it is empty.
- A leaver with no heir worked on only with notice for 2.25 more steps. Where others could cover for it, 1.5 are enough.
- A silent machine was covered only near the step's usual end. A time-out that came first ended the view, and the step's work was lost: three of five losses in one real hour. The poll now comes before it.

## Options that lost

These are argued, and were not built.

| Option | Why not |
| --- | --- |
| The invited spare fetches and proves during the step before, as the design had it | It would run that step's pass under a rank that it may not get. And a donor with one worker can copy only between blocks of slots. What it could still gain is the row "ready, and waits" below |
| Make it `needy`, as a job without `balance` does | Each restarted worker would need a view, and a late one would begin its copy again |
| Enter whenever a step takes over 1 s | A large state, or a proof beside one slot a worker, would hold every step of entry up |
| Give rank 0 to a worker that has no state | See below: there is little left to gain |

## What each change gains

The real leader and members ran in the simulator, on the schedules of `churn.py`, where bytes are free. Each figure is the mean of seeds 201, 202 and 203, in steps. A fixed pool makes 90.

| | Steps | Ready, and waits | Replayed | Thrown away |
| --- | --- | --- | --- | --- |
| Before, with starts of 52 s | 61.3 | 8.3 | 6.0 | 3.9 |
| Entrants, also in replays | 69.3 | 1.9 | 3.5 | 4.0 |
| The same, with starts of 30 s and the wait for quiet scaled as in the benchmark | 69.3 | 2.5 | 3.2 | 4.4 |
| And invitations at once, the leaver's notice, and a later cover of entrants | 72.0 | 2.0 | 3.1 | 4.2 |
| And covers with no view ([dealings](roles-and-dealings.md)) | 75.3 | 1.3 | 2.7 | 1.5 |

The first row is a design review's. The three changes of the fourth were not measured apart. Those seeds guided the work. On seeds 301, 302 and 303, which did not, the final source makes 67, 70 and 74 steps: 77%, 79% and 84%.

Real processes ran `churn.py --clock 15 --timeout 1.5` on four cores of a host whose load was 40 to 90 on 32. These are single runs, not in turn, and the load differed. All had a fixed pool's bits.

| Job and seed | Source | Steps | Share of a fixed pool |
| --- | --- | --- | --- |
| Unsharded, 412 | Before | 44 | 54% |
| | Entrants | 54 | 67% |
| | And the invitations, the notice, and covers with no view | 61 | 74% |
| Unsharded, 412 and 511, side by side | With the loop of pauses, below | 45, 43 | 58%, 55% |
| Sharded, 412 | With the invitations, and before its entrants | 47 | 67% |
| | With its entrants. All but one newcomer had slots at once, but a start took 6.1 s, not 5.0 | 49 | 64% |
| Unsharded, 301 | Final, on the busiest host. On idle cores 0.6.0 made 46 steps, or 56% | 53 | 69% |

**So 80% on real processes has not been shown.** It needs idle cores, on which torchft must run again too. In that last run a start took 4.7 s, so the schedule allowed 66 steps at most.
Its largest loss that could be mended was 6.8 steps of work thrown away. Three short notices ended the view and the step's work, probably since those steps saved a checkpoint.

## The regression after 0.6.0

Seed 412 had fallen from 54 or 55 steps to 49 or 50. The suspect was the restart of each new rank 0, and the simulator bears that out.

| Steps on seeds 411 and 412 | With that restart | With it patched out |
| --- | --- | --- |
| Before | 59, 56 | 65, 59 |
| With entrants | 71, 72 | 71, 72 |

The start itself is short. The cost was the two steps of following after it, and on seed 411 a replay that was 5.5 steps longer. The restart stays.

## What went wrong on the way

- The time of an entry was first learned from any two commits. One pair had the loss of all machines between them, and no newcomer entered for the rest of that hour.
- An entrant was first covered if it had no state after half a step. Three at once were, whose donors were in a block of slots. That seed fell from 72 steps to 63.
- A pool of two grew to four. Its step was rightly longer than the usual one, the entrants ended early, and an old machine was covered as late. An entry's step may now take as long as the last.
- The pause for an overdue checkpoint ends in a view, which made each untrusted machine a follower again. That made the checkpoint overdue again, and a real pool stayed at two machines of seven. No test of either change alone had shown it.
- With covers that need no view, a late entrant was covered twice, and the leader failed an assertion.
- [An entrant with other bits stopped the job](bugs/odd-entrant-beside-a-cover.md), if its step was dealt again.
- No random seed was seen to catch an entrant that supplies its step, since followers prefer older machines. A story does.

## Not built

Members still read `behind` and `needy`, and there are still three ways to get a state: from a view's donors, from a supplier, and [alone](newcomers.md). The last serves one new worker beside old ones on a job's only machine, which an entrant does not.
A machine that has lost only some of its workers still follows first. No entry has been timed with a large state, or a program that compiles.
