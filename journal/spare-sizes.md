# Which spare may take a lost machine's place

## Problem

A job without `slots` has one slot for each worker. A spare with one worker took the place of a
machine with two, although one with two was free, and the job exited 0 with another model. The
roster counted machines, and never looked at their sizes.

## Options

| Way | Verdict |
| --- | --- |
| Prefer a spare of the same size | Not enough. With none free, a fault still changes the bits |
| Take any spare, and keep the number of slots | The sums stay right, but `world_size` changes, and some rank has two parts or none. A program without `slots` need not expect that |
| **Wait for a machine of the same size,** unless the job has `slots` or `--min-machines` | Chosen. `status` names the `--workers` that it waits for |

When every member is dead, a restart with another `--workers` is a resume, and is allowed. A spare
that merely outlived the members is not one. The leader tells them apart by whether the agent came
after the last heartbeat of a machine that had workers.

## Slow machines as spares

A machine that had once been swapped out was never swapped in again, so one spare served for one slow
spell in a leader's term. It is now the last to be used. The limit of two swaps for one place, which
keeps two slow machines from changing places for ever, is forgotten once the place has been well.
