# A job's id, options and program in the ledger

## The problem

The leader took the options of the newest agent, so one stray agent shrank a running job and changed
its result. Other arguments or an edited script resumed in silence. `folders.md` and `one-program.md`
cover the folders and the files. This is the ledger's side.

## The id

A random number in a new first entry would leave released ledgers without one. The id is a digest of
the first view instead, whose agents' ids are random already. Every old ledger has one, and a fork
derives its own.

## Whose options

Each view records the options. The difficulty is telling a resume with new options from a stray
agent, since a job that was killed outright has no halt between the two runs.

| Rule | Outcome |
| --- | --- |
| Options change only after a halt | A killed job could never resume on fewer machines |
| Ignore agents that were alive together with a member | Dead members look alive for a time-out, so a quick resume would wait for ever |
| Compare an agent's age with the last commit's time | It would depend on clocks |
| The ledger's hold while a member lives. Otherwise the most common among agents that have never seen the job move | Kept |

## Which program

Workers used to be admitted when a digest of `join`'s arguments matched. Ranks import different
modules, so files cannot be compared by one digest. The leader now compares the members' programs
once in each view, over the files that both have, and then admits. The leader does not compare
arguments, since people may pass each machine its own paths. The proofs cover what that could change.

## Which launches are one job

A spare has an empty folder, and a new job has no id yet. So the id could not keep a sweep's next
launch out of the job that still ran (`bugs/early-host-joins-the-job-before.md`).

| Rule | Outcome |
| --- | --- |
| Refuse another script, or other arguments together with another shared folder | The first try. A sweep over `--lr` with no shared folder passed it |
| Always demand a name | It would break every command of 0.4.0 |
| Mix the command into the secret | `status` and `stop` would need the command, and a refusal could name nothing |
| Compare with the ledger's command alone | A coordinator has copied the ledger by then, and a resume may change the command |
| Count `--dir` or the environment too | The manual has a `--dir` for each host, and Slurm gives each its own variables |
| Script, arguments and `--checkpoint-dir` must be equal, unless a `--job-name` stands for them | Kept |

0.4.0's manual said "run the same command on every machine" and "only `--workers` and `--zone` may
differ". It promised nothing to hosts with their own arguments, though they worked. They now need the name.

A launched coordinator opens each link to a peer with its launch, and hears nothing on a link with
another. A launcher with another gets only that fact, and no seats that its folder would remember.
It leaves if the stranger leads, or if it is new and its own coordinators are no majority. So a
stray launch on one host sends no host of the true job away.

A pool outlives its machines, and its coordinators may have no launcher. So each view records the
launch, which then holds for the run. Before the first view, the coordinator's own holds, or else
that of the first launcher that is still connected. A pool that finds its coordinators through the
shared folder does not compare that folder's path.

**Not covered.** Agents and coordinators that the user starts state no launch, and are trusted.
Nor do a launcher's agents state one: if a leftover host meets the next job's leader, its launcher
leaves after a few seconds, and until then only the id in its folder keeps its agent out.
