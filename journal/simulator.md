# The simulator, and what it found

## The problem

The faults that matter land in windows of a millisecond, and need two or three others before them.
A test on real processes takes seconds and cannot be repeated exactly. So `tests/simulation` runs the
production `protocol` classes in one process, on simulated time. A seed costs about 15 ms for the
ledger alone and 55 ms for a whole job.

## Choices

- **A few kinds of fault per seed**, so that a run goes deep into one mix. Some faults are set off
  by a kind of message: "crash the sender of a promise".
- **Shrunken limits.** With 5 entries a block, 512-byte chunks and a fan-in of 2, six machines
  take the paths of a thousand.
- **The referee has its own serial sum**, and looks at what workers receive, not at what agents
  claim. A false halt is a failure too, and so is not finishing once the faults end.
- **Check the cause, not the loss.** At first the ledger's referee waited for an entry to be lost.
  Now it checks after every sync that a majority of sound disks hold the last reported entry and the
  last won term. In 1,500 seeds that took "a promise makes a voter" from 19 catches to 197, and
  "no roster" from none to 2.
- **Bugs are planted from the tests**, by recompiling one method with a phrase changed. The source
  has no switches. If the phrase goes, the test says so.

## How sharp it is

Seeds that caught each planted bug, per thousand. `tests/simulation/planted.py` has all 23.

| Ledger (3,000 seeds) | | Job (1,000 seeds) | |
| --- | --- | --- | --- |
| An acknowledgement counted twice | 862 | A vote counted twice | 450 |
| Early rejoin | 163 | No fence on votes | 147 |
| The longest log wins | 15 | No fence on frames | 123 |
| No fence on terms | 8 | A replay with today's slots | 14 |
| No roster | 0.7 | Unchecked drift | 9 |
| No confirm round | 0 | An unchecked retry | 1, and now 10 |
| | | A retry waits for a pack's keys | 64 |
| | | A worker of another step is kept | 2.4, over 5,000 seeds |

Random seeds never found the missing confirm round. It needs five coordinators and five things in
order, so `test_ledger_stories.py` scripts it. A clean run says little about bugs of that depth.

## Bugs found

All were in the job's logic. None broke safety or progress in the consensus code.

| What went wrong | Fix |
| --- | --- |
| If the ledger was slow just after the finish, the votes that had closed the job committed an empty step past the limit | No commit while finishing |
| A stop after an aborted attempt waited for that attempt's reductions, and halted with a false mismatch | Only a task that reduces awaits earlier results |
| An older checkpoint that ended last overwrote the report of the newer, and the job waited for ever | Only the newest save reports |
| With every checkpoint lost, a different initial state went unchecked, and could replace the initial checkpoint's digest in the ledger | The state is always checked, and a recorded checkpoint's digest cannot change |
| The same unchecked state passed as a live one in the next view | A live state of step 0 is checked too |
| A view after the finish renumbered workers that had left the loop, so some rank never ran the rest of its program | Such a worker is replaced |
| A dead agent's late heartbeat, with the old limit, halted an extended job | Settings are compared only among agents that have seen the view |
| A machine whose workers had exited died while it owed another the final state, and the job waited for ever | It counts as lost while it owes the state |
| The first step after a raised limit kept no record of its results, so ranks could apply different bits of a flaky program | The record is always kept |

The last was made by the first fix for the second, and it survived 100,000 seeds. It showed only
when a new kind of fault reshuffled them. The table above had the warning: an unchecked retry was
the job's dullest spot. Now a flaky worker usually dies before it votes, which forces the retry.

A trace also showed a follower copying one entry per round trip, when it was just behind a busy
leader. A fetch now spans several of the leader's recent blocks.

## The long runs

With all nine fixed, 100,000 seeds of the job passed in 8 minutes on 12 cores: 772,000 commits,
481,000 views, 414,000 agent crashes, 213,000 partitions, 58,000 rolled-back disks and 77,000 changes of
world size. Another 20,000 passed with the sharper flaky worker. 100,000 seeds of the ledger alone passed.

## What fresh seeds found before 0.3.0

The tests' own seeds all passed, and these needed thousands of new ones.

| Fault | Mend |
| --- | --- |
| After the last step, a restarted machine asked a donor for the state, and the piece was lost. The donor's workers had finished, so it reported no failed link. Nor did it count as stuck, since none of its workers waited. The job hung (`followers` 29525320, and four seeds of `job`) | A machine whose workers have exited counts as stuck, so the rule for "nothing moved" ends the view |
| A view began just where a replay ended, with followers that owed passes. That marked the step as not checked by all, and so skipped its comparison with the ledger. A program with hidden state went on with a wrong one (`followers` 17523600) | One flag had meant two things. Recording a state still needs every rank, but comparing one needs only some |

## Not simulated

The worker library, sockets, SQLite and the mark's file are models here, and have tests on real
processes. The model program uses sums only, with one group and at most one pack of keys. Forks,
`until` and evaluation are not driven. Only the scenario `links` has agents' petitions to followers.

## Still open

The last long run, on 47e37ad from seed 32013000, passed 10,000 seeds of `followers`, 5,000 of `alone` and 20,000 of `ledger`.
Of 100,000 of `job`, one failed.

| Seed of `job` | What happens |
| --- | --- |
| 32107625 | Under `balance`, the leader changes in a replay, and one machine misses that a replayed step has passed. It follows through that step, and a follower's pass never counts as replayed, while the other ranks' did. A program that calls `job.checkpoint` under `not step.replayed` is then stopped with exit 2, though it kept the rules. The follower needs that step's `pass_done`, which no directive carries any more |
| 17571359, of an earlier run | A spare that a new leader first hears as the job ends is taken for a resume. The manual states that limit, and the referee does not allow for it |

## Two false alarms

Each batch of 150 seeds had to contain every kind of event. A swap comes in about one seed of fifty (21 of the
first 900 on d97963f, about as many now), so a change to the protocol, which reshuffles the seeds, could leave a
batch without one. That happened from seed 1650. Picking other seeds would have lasted until the next change. Now
such a batch runs up to 450 further seeds of its own, until every event has come once in 150 seeds, as before.
A first version asked only that it come at all. An independent review found that weaker than the old test.

In seed 2031 a worker stalled before it began a pass, got another rank in a shrink, and was evicted. The view
reported the lost pass under the new rank, as it should. The referee followed a worker through a change of rank
only once it had begun the pass. It now does so from the commit.
