# The most agents on one machine, with a coordinator killed

`python experiments/most_agents.py 400 48` runs one-worker agents under `samestep run`, with three coordinators, the default time-outs and a sum of 4 KiB.
The machine had 32 cores and 125 GB. Other work kept its load near 60 before the run, so the times are upper bounds. Each includes one or two calls of
`samestep status`, and the memory is the fall in what the whole machine had free.

| 400 agents, one run | Result |
| --- | --- |
| First commit | After 51 s, in 25 GB |
| The leader is killed, twice | A new commit was seen within 5.7 s and 3.5 s. Each cost one view |
| Another coordinator is killed | No new view |
| Other faults | None: no machine was taken for silent, and no other view began |
| Digest after 300 steps | The same as on one agent with no fault |

With 700 agents the first commit came after 72 s. Free memory had then fallen by 55 GB, over the 50 GB that the trial could have, so it was ended before
any coordinator was killed. Sizes between 400 and 700 were not tried.
