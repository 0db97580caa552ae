# Votes go up a tree

Every machine must vote on every step. If each told the leader directly, one Python process would
handle 2,000 messages a step at 1,000 machines.

Both ways were run in the simulator, on the production classes, with one worker a machine
(`python -m tests.simulation.scale`; direct is the same code with an unbounded fan-in). A cell has
the busiest process's messages per step, sent and received, and in brackets its distinct peers.

| Machines | Leader, direct | Leader, tree | Agent's votes, direct | Agent's votes, tree | Agent's data |
| --- | --- | --- | --- | --- | --- |
| 8 | 16 (8) | 16 (8) | 2 (1) | 2 (1) | 36 (7) |
| 32 | 64 (32) | 64 (32) | 2 (1) | 2 (1) | 128 (31) |
| 64 | 128 (64) | 4 (2) | 2 (1) | 64 (32) | 256 (63) |
| 250 | 500 (250) | 16 (8) | 2 (1) | 64 (32) | 96 (31) |
| 1,000 | 2,000 (1,000) | 64 (32) | 2 (1) | 64 (32) | 130 (62) |

The tree was kept: up to 1,024 machines nobody handles more than 64 messages for a commit. It
costs one more hop each way, so up to 32 machines votes stay direct.

What the counts leave out, or show to be imperfect:

- They are counts and not times. The simulator says nothing of CPU.
- The tree has two levels, so past 1,024 machines the leader's share grows again, at 1 in 32.
- Heartbeats are direct, so the leader holds a connection to every agent and answers each once a
  second. That grows with the machines, but goes by the clock and not by the step.
- The data column is four small reductions. It peaks at 64 machines, the last size at which every
  machine talks straight to a slice's owner, and then grows as the square root.
- Planning a reduction takes time in proportion to machines times the runs in its group. For a
  group of every other slot that was most of the time of a run with 400 machines. It is paid once
  per key and view.
