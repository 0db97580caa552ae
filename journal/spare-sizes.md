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

## A resume is not always a request

The independent check killed every process and ran the same commands again. A spare of one worker was
back before a machine of two, took its place, and the job exited 0 with other bits. A clean stop, as at
a preemption, had the same hole. Agents that come after the members' end may be nothing but the old ones.

| Way | Verdict |
| --- | --- |
| Never change the size without an option | It breaks the documented way to resize: stop, and run with other `--workers` |
| Allow it only after a clean stop | A preemption is a clean stop, and a user may well resize after a crash |
| **Look for a changed option** | Chosen: another `--machines`, or other `--workers` in a folder that held ranks |

A job that moves to new machines of another size shows neither. It is let through if no agent has any of
the old sizes and some folder is new to the job. To tell such folders from its own spares', spares now
mark theirs too. That still let in spares whose disks were wiped, so it now holds only
[once all of a launcher's agents have come](bugs/11-wiped-spare-changes-world-size.md).

At first a spare marked its folder for any view that it heard of. During a roll call that may be the view
of a fork's parent, or of a release without job ids, so forks and old runs broke.
