# A sound leader stays

## Problem

At 523 one-core machines, at least 13 leaders were deposed with no fault of their own. It followed
other machines' faults, and was worst while 20 clients polled `status`. Half a second of silence
deposes a leader. We did not want to wait longer, since that time is what a dead leader costs.

Three hundred real agents on one large machine had not shown it: the leader had a whole fast core and
an endless link. `experiments/crowd.py` does show it. Three real coordinators each share a core with
a busy loop, behind 500 Mbit/s. 523 mock agents send heartbeats, one of them reports a fault every
five seconds, and 20 clients poll.

## Causes

1. **Each request for the status got its own.** In a profile that was 73% of the leader's time. A
   client that waits asks again after 50 ms, so a slow leader got more work. All the answers that one
   acknowledgement confirmed were then made in one callback, which held the loop for up to 1.8 s.
2. **A view went to every machine, and lists every machine twice.** It was encoded anew for each.
   That is 38 MB at 523 machines, and a new leader began by sending it again.
3. **The leader's heartbeat was a timer on its event loop.** One turn of the loop may read from every
   agent and write to every agent. On one core, shared with the network's own work, that took 0.55 s
   without either of the causes above. Only real machines showed this.

## Changes

- Clients that wait together share one status, and the leader then rests from them for nine times as
  long as it took (`coordinator/watchers.py`).
- A reply is encoded once for all who get the same, and compressed if it is large. A view shrinks to
  under a fifth.
- In a long turn, each message to or from an agent first looks at the clock, and repeats the
  heartbeat if its tick is overdue (`Replica.stay_heard`).
- Idle links are probed every 10 s, not 30, since some networks delay the first packet on a way that
  they have forgotten. We saw no such delay between coordinators, and did not measure this alone.

| `crowd.py`, 35 s, on a busy machine | Leaders | A recovery | A status, median |
| --- | --- | --- | --- |
| Before | 39 | 4.1 to 5.1 s | 1.37 s |
| Before, with no clients and no busy loop | 1 | 0.7 to 0.9 s | |
| Before, with no cap and no busy loop | 1 | 0.3 to 0.4 s | 0.26 s |
| The first two changes, three runs | 2, 1, 1 | 0.3 to 0.7 s, but for that one election | 0.15 s |

Then 500 one-core machines ran 970 workers and 8 spares, with 20 clients that each asked four times a
second. Each row is one run of about a minute.

| 500 machines | Faults | Deposed with no fault | Longest turn | Longest silence |
| --- | --- | --- | --- | --- |
| The first two changes | 10 workers killed, 2 machines cut off, a slow disk | 3, all in the job's first 3 s | 0.55 s | 0.56 s |
| All three | 3 workers and 2 agents killed, 2 agents paused | 0 | 0.51 s | 0.32 s |

In the second row the third change was patched in as the same few lines, between the runs. A margin
of 0.18 s is not large. What is left is single pieces of the leader's work, and the machine's network
taking the core. One such piece, a sum over all machines inside a loop over them, was removed later.

## Options that we left

- **Waiting longer after a false alarm.** It would end a run of elections but not the first one, and a
  leader that then really died would be replaced late.
- **Asking the leader's kernel,** which acknowledges bytes while the process is busy. It also does so
  for a process that is stopped for good.
- **A thread for the heartbeat.** It would cover every long piece of work. But it would need its own
  connections, and a second rule for when a loop that hangs should fall silent.

## One slow disk

No change was needed. The leader sends an entry while its own disk syncs it, any two disks make a
majority, and recent entries are read from memory. A test now holds each disk in turn while entries
commit. On the 500 machines a commit took 14.3 ms before a follower's disk was capped at 20 operations
a second, and 14.6 ms after. An election does wait for the candidate's disk: that same follower took
between 1 and 2 s to replace a paused leader.
