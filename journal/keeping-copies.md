# Keeping up the copies of a checkpoint

## The problem

With no shared folder, three machines wrote each checkpoint, and nothing ever wrote it again. For the latest that is enough, since a newer one follows.
A named or `--keep-every` checkpoint lost a copy for good with each writer that was [drained](bugs/drain-takes-named-checkpoint.md), resized away or lost,
and two at once when [a replay saved it again](bugs/saving-again-deletes-sound-copies.md) on one machine.

## The options

Only the last was built.

| Option | Judgement |
| --- | --- |
| Have the others save anew, as a leaver did | Only the present state can be saved. An old one needs a replay |
| Never delete a former file, and list it in `other_digests` | It helps no leaver. A resume could then restore another program's carried data |
| Copy through the swarm that spreads a state | That holds all of a label in memory, leaves out sharded pieces, and ends with the view. A leaver is by then in no view |
| The leader orders one member to copy one file from one disk | Kept |

## The design

`protocol/leader/checkpoints/copies.py` counts, from the heartbeats, the disks that hold each kept step and those that will stay. One list of shortages decides
what is copied, whether a machine with notice may go, and whether a shrink may begin. The ledger has nothing of it, so a new leader just counts again.

The source keeps no state: it answers each request for a file or a block. The taker checks each against its digest, and writes the checkpoint's own file last.
Its files carry the ledger's length as their edition, so no earlier order to delete can hit them. Blocks travel one at a time. The speed was not measured.

## What is left

- A machine that is not running cannot be counted or copied from. A job that is stopped, and resumed on other machines, needs a shared folder.
- A job that finishes or is stopped by its user does not wait for copies. No disk has lost one by then.
- A shrink does not wait for checkpoints that are made while it waits, unless no machine that stays has them. Such a one may be left on fewer disks.
- The count goes by names. A damaged file counts until something reads it.
