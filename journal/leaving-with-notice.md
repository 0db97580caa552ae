# Leaving with notice

## The problem

SIGTERM to one host stopped the whole job, even with `balance` and a spare, while SIGKILL to the same host cost a moment. Clouds send SIGTERM
at every preemption. The case `pool/preemption-notice-stops-job` showed it, and now holds.

## The design

An agent says in each heartbeat how long it has left, and `protocol/leader/membership/departures.py` decides. The change of machines is the planned view
of a swap, with the same wait for the leavers' passes. To the ledger it is a view like any other, so no safety argument is new.

| Question | Options | Choice |
| --- | --- | --- |
| Who decides between leaving and stopping? | The launcher, from its options; the leader | The leader. A launcher knows neither of `balance` nor of other notices. It still sends its stop, marked to count only while the job lacks machines, which covers a host whose agent is dead or cut off |
| Does a spare just exit? | At once, as before; when the leader says so | The latter, or after three unanswered heartbeats. A spare that vanishes counts as free for ten more seconds, so under Slurm's SIGTERM to all a member would wait for a dead heir |
| When may a holder of pieces go? | At the next commit, as in a resize; once the new holders list its pieces | The latter. With steps of 40 s and a notice of 30 s it is always killed before that commit, and its silence would end the view |
| How does a pool save? | A new kind of checkpoint; the stop, less its halt | The stop. It already knows replays, survivors, followers and missing machines. The leader asks again at the end whether the job can go on, so a spare that a new leader hears late still counts |
| The exit code | 0 always; 75 always; by cause | 75 after SIGTERM, since Kubernetes takes 0 for a completed index and never replaces the pod. 0 after `drain`, since a supervisor that restarts on 75 would put the doomed machine back |
| How does `drain --dir` reach the agent? | A signal; a FIFO; a file | A file. A signal carries no time and needs a pid, and a FIFO breaks copies of the folder |
| The manifest | `--pool`; one spare | A spare. It needs no `slots` and no second set of pods for coordinators |

The leader guesses the step's end from the median of recent steps, and adds a quarter of a step for the hand-over. If the notice is shorter, it ends the view at once,
since the work that is lost only grows. With `balance` and no shards the leaver follows, so the others keep their work.

## A shorter save

A stop took up to two steps and two checkpoints.

- **The further step** was for digests, which a large state gets once in 64 steps. They are taken when the body returns, so the leader now asks for them in the middle of a step.
  If a rank has returned already, the stop takes the further step as before. With 16 MB of state, a signal in step 5 stopped after 7 steps before, and after 6 now.
- **The second checkpoint** is never used by a resume, which begins one step earlier to prove its workers. It served to put the last state's digest in the ledger. The entry `Compared` now does that
  if the job is to go on. A real stop keeps both, since `load_state` and `export` should give the last step.
- **Saving without ending the step** was rejected. Nothing could prove the workers that restore such a file. So when all machines go with less notice than the step needs, the pool replays.

## Figures

Four machines on a busy host, 12 slots of 150 ms, default time-outs. Times between commits in seconds, from single runs.

| What happens to one machine | Step before | Longest | Step after |
| --- | --- | --- | --- |
| SIGTERM, `--min-machines` | 0.49 | 0.65 | 0.63 |
| SIGTERM, `balance` | 0.50 | 0.64 | 0.63 |
| SIGTERM, a spare | 0.48 | 0.78 | 0.48 |
| SIGKILL, `--min-machines` | 0.48 | 9.67 | 0.63 |

A shrink costs 1.03 steps of the new size. A swap costs 1.6, and misses the goal of 1.25: without `balance` the heir gets the state and repeats a slot within its first step.

## Wrong guesses

- We took the roster's `may_shrink` for current. It was set only in a roll call, so in a new job's first view `balance` was unknown, and a notice stopped the job. The simulator found it in 4 of 200 seeds.
- A leaver that follows was looked at again only at the next tick. Fast steps reached the job's end first, and the end waited for it. Each view now begins with that look.
- A leaver waited for the others' checkpoint to be usable, which takes a later digest. A large state got that 64 steps on, after the notice (seed 2308). The leader now asks for it.
- Any donor's closed link ended the view, long after it had given the state. A donor that leaves makes that usual, so it counts only at the view's first step.

## The simulator

In half the seeds of `departures` the only events are long notices, to one machine, several or all. The referee then forbids a step that is computed in two views, a replay, a lost pass, a stop
and the loss of the last checkpoint. If too few are left it allows the replay of one step. The other half mixes notices of any length with all faults. Four planted faults are caught.
