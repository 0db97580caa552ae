# A checkpoint that churn has made overdue

## The problem

A real pool of 128 machines, with a departure every 5 s, saved no checkpoint in eight minutes. With `balance`, a checkpoint must not pass by a follower that owes passes.
It can be resumed from only once a later state is recorded, and that has the same rule. A machine that has gone follows until its time-out, so under churn one nearly always does.
After a deadline the job recalled its followers, and so waited for the dead, while the next ones died. And a view's first step never began an unsharded job's checkpoint.

## Options

| Option | Result |
| --- | --- |
| Save beside followers, and hold the entry back until they have caught up or left | Not built. A follower's carried data would be missing, and the recorded state has the same need |
| Let a try outlive the cover of a machine that has ended its pass | Not built. A share counts only with its machine's vote, and up to 64 machines have one |
| Once overdue, drop silent followers, recall the rest, and try in each step | Built first. Two steps must pass with no loss, so the wait grows exponentially with the losses in a step. Ten simulated machines that lost one every 2 s took 31 s for a period of 16, and over 76 s for one of 48 |
| **The same, but save and compare in a pause between two steps** | Chosen. No slot is computed in it, so it does not last longer with the step. Those machines then kept within one and a half periods of 20 s |

The pause is the closing vote that already lets ranks compare their data before a resize. A machine that falls silent in it is dropped, and it is tried again at once, which loses no work.
It ended in a roll call, and the writers finish in the background. [Now every periodic save has a pause](pauses.md), and that ends no view. In 64 simulated machines the two pauses took about 1 s together.

A checkpoint is overdue a quarter of its period after a follower first held it up, or after a deadline if that is less. A quarter counts as two time-outs at least, so that one lost machine holds no step up.
So the bound of half a period needs a period of well over four time-outs, and of several steps.

## Measured

64 simulated machines, steps of 2 s, unwarned losses, 400 s, one seed each:

| | A loss every | Period | Checkpoints | Longest without one |
| --- | --- | --- | --- | --- |
| Before dealings and changes | 5 s | 60 s | 3 | 205 s |
| Tries in each step | 5 s | 80 s | 4 | 103 s |
| Pauses | 5 s | 80 s | 4 | 104 s |
| Pauses | 2.5 s | 80 s | 4 | 107 s |

With 128 machines and another seed, the longest were 100 s and 104 s at those two rates, for a period of 80 s.
The first row also lacks dealings, so it does not show this change by itself. `test_overdue_stories.py` does: with the rule planted away, the same job misses the bound.
The run with pauses made 128 steps, and the one without 142. Other changes landed between those two runs, and the gap was not explained. Over their first 200 s they made 68 and 70.

An independent test ran the workload that the first design had failed: ten machines, a loss every 1 s and a period of 16 s, on two seeds. Unwarned, the longest waits were 23 s and 22 s, and a story now has that.
With notices of 0.3 s they were 24.6 s and 21 s, so **one misses the bound of 24 s.** A step there took up to 7 s, so the period was not several steps long.
Since a notice no longer ends the view of a step that saves, and a pause ends none, they were 21.4 s and 23.5 s. The story has those two cases now.
A later change took an unwarned seed to 25.5 s. The leader had judged the wait for its next chance by the usual step, though steps under churn are up to four times as long. It now takes the last step, if that was longer.
Over four seeds with notices and three without, the longest waits went from 20.1 to 25.5 s, to 19.2 to 23.2 s.

**The cost.** A machine that has been silent for two heartbeats is dropped in a pause, though it might have come back. It then starts again, and the log names its lost passes.

A follower whose worker hangs is not waited for, so it puts the checkpoint off until that worker is replaced.

The scenario `pauses` makes every checkpoint overdue, among the usual faults, and so does one test on real processes.
