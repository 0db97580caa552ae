# How `run` and `launch` know that a job is over

`samestep run` restarts whatever dies, and a new agent is also how a stopped job is resumed. So a
restart at the wrong moment either resumes a job that was meant to stop, or waits for ever for
machines that have left. The options below were weighed by counterexample. Only the chosen ones
were built.

## The end of the job

| Option | Counterexample |
| --- | --- |
| An agent's exit code | 0 means both "finished" and "dismissed by a resize". An agent killed just before the halt never reports one |
| Any halt in the ledger | A resumed job begins with the last run's halt in force |
| A halt newer than the supervisor, by the clock | Wrong once the clock is set back, and across machines with skew |
| A halt that the folders did not hold at the start | An election may drop an unreported entry and bring an older halt back. On new machines the history comes from the shared folder |
| **A halt other than the one that the leader reported before any agent started** | None found. A resume cannot overlap the agents' start with the election; a fresh folder skips the wait |

The history keeps `last_halt` even after a new view, so a poll cannot miss a halt that a late
agent has already undone. At the halt, agents that it does not name are killed at once. One window
remains: an agent that restarts and reaches the leader between the halt and the next poll (0.1 s)
can open a view. Nothing is lost, but the folder then reads `interrupted`.

`launch` cannot have 1,000 machines poll the leader. Only the coordinators' hosts do. The others
ask when they start, when their agent exits, and until a restarted agent has been seen. If no
leader is left by then, the agent's exit code stands, which is why a crash of samestep itself
exits 70 and not 1.

## Ports

Binding port 0, closing it and passing the number on races with every other job, and again at each
restart of a coordinator. Passing a listening socket down would make a dead coordinator accept
connections and look paused. So `run` holds each port bound, with `SO_REUSEADDR`, and never listens:
Linux then leaves it out of automatic choices, a dead coordinator refuses at once, and its successor
can listen. A test takes 60,000 automatic ports and never gets the held one.

## Start-up

A 20-step job on two agents first took 7.5 s and 15 CPU-seconds (32 cores, busy). The guess was
Typer and Rich. `python -X importtime` showed otherwise:

| Cause | Cost in each process | Cure |
| --- | --- | --- |
| Importing ml-dtypes 0.7.0 | 1,229 ms, against 7 ms for 0.5.4 and 8 ms for 0.6.0 | That release is excluded |
| OpenBLAS's thread on every core | 0.9 CPU-seconds | One thread outside the workers |
| Typer | 70 ms | Kept. Only the command that was asked for is imported |

With the first two cured and the package's own imports made lazy, the job took 1.9 s and 3.9
CPU-seconds.

## What a real Slurm showed

Faked variables passed at once. A real Slurm in namespaces showed that `--signal=TERM` reaches
every process of the step, coordinators included, which leave as soon as the agents have. So
coordinators are restarted even during a stop, until the halt has been read. It also showed that
the first node is special: `srun` runs there, and dies with it.
