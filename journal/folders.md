# Whose folder is it?

## The problem

Two jobs that were given one `--checkpoint-dir` both exited 0, and one had deleted the other's final
checkpoint. Dropping a dead first host from `--hosts` began a job again at step 0, though two hosts held
its 50 commits, because folders are named by a host's place in the list.

## The shared folder needs a claim and a lock

A claim, which is a file that names the job and is made by exclusive creation, settles two starts at
the same moment. We first thought that it would be enough. It is not: a job that starts a few seconds
later finds the first one's history, takes it up as new machines are meant to, and so has the same id.
Nothing stored can tell that from a resume. Only the first job's being alive does, so coordinators hold
a lock. It is a POSIX lock and not `flock`, because the first holder must write its name under an
exclusive lock and then share it with its fellows, and `flock` lets go in between.

The lock alone is not enough either, since shared file systems often have no locks, and we did not want
to refuse those. For the same reason the claim is not made with a hard link. Exclusive creation leaves a
moment in which the file is empty, so a reader waits two seconds before taking its maker for dead.

A claim alone would also have blocked a Slurm job for good if it died before its first checkpoint: the
requeued job has empty local disks, no history to take up, and a new id. So whoever gets the lock frees
a folder that holds no history and no checkpoint past step 0.

**What failed.** Every fork was refused its own folder. A new agent enters the ledger's last view before
it is given a place in the next, and in a fork that view is the parent's. An agent now claims folders
only in a view that it has a place in.

## Shifted hosts

Refusing would have been simplest, but a dead first host is just when people need to resume. Using
whatever `agent-N` folder is there fails when machines share one `--dir`: the second to start takes the
first one's folder. So each folder names the host that last used it, and only that host renames it.
Version 0.2 left no such name, but its `run.json` lists the coordinators' hosts, and those are the ones
that matter.

Whatever cannot be taken over, such as a ledger on a host that is no longer among the first three, gives
its job's id to that host's agent. Coordinators with empty ledgers then refuse to start.

That refusal showed an older hole. It leaves new ledgers with one entry beside the old ones, and an
election compares only terms and lengths. Two unrelated ledgers that are both in term 1 look like a
short and a long copy of one. So each coordinator's folder now names a digest of its first entry, and
peers with another are not heard. The job's id would not do, since a ledger may hold a halt and no view.

## A worker's children

SIGKILL to `run` ended the agent and the workers, by the kernel's signal on a parent's death, but a
worker's process pool lived on. That signal is not inherited. A watchdog process could be killed too,
and a cgroup or a pid namespace needs rights that a cluster seldom gives. So the agent holds both ends of
a pipe for each worker, each set to send SIGKILL to the worker's process group when the other closes.
Both are set, because the order in which a dying process's descriptors close is not ours to choose. A
child that leaves the group, as a daemon does, is not reached.
