# A pool that runs its own coordinators

## Problem

With no machine that stays, the shared folder is all that lasts. Machines must find the coordinators there, begin exactly one set, and begin another when a majority is gone.
Nobody can tell gone from paused. [The lock and the lease](shared-history.md) cannot settle it: a paused process keeps its lock for ever, and a leader that wakes after its lease has lapsed may already be in a write.
That write gives [two histories](one-history.md), which need a person.

## The rule

Each set has a number, and its own copy of the history, under its own names.

1. A machine that is to form set N makes `setN.claimed` exclusively. It then copies the history of the latest formed set, and writes `setN.formed`.
2. The history is the copy of the latest formed set.
3. A set counts entries as saved only if a listing, made after it wrote them, has no later claim. Otherwise it halts, in its own ledger.

Whatever was counted was there before any later claim, and so before the copy that follows that claim. By induction every later history has it. What an old set writes late lies under names that nobody reads.
No clock has a part in this. The time-out only decides when to try.

| What else an old set could do | Why it cannot |
| --- | --- |
| Delete a checkpoint | That needs an entry counted as saved since the file was first listed |
| Write a checkpoint | It can. The file is named by its step and digest, and counts only if the history names it |
| Report a good stop or finish | That is recorded only once the folder has every commit |
| Talk to the new set | Each set has other ports than the 19 before it. A launcher ends its processes when it sees a later claim |
| Keep the lock | The new set's first machine deletes the lock and the lease. It first refuses a folder that another job holds, which it tells by a mark in the holder's name |

## Promise 8

Commits that had not reached the folder are gone with the majority that held them, as at any [take-up](runs.md). That is a second or two, or the length of an outage of the store.
A pool has `slots`, so those steps get the same bits again, and no commit is changed. But `status` may show a lower count for a while. Coordinators apart never do that, so the manual names them first.

## Options

All but the last were weighed on paper.

| Option | Outcome |
| --- | --- |
| Wait for the lease, and trust it | One late write makes the folder unreadable |
| One copy, and a file that says where each set's part ends | A late write that swallows smaller files would delete entries below that end |
| A shared folder for each set | The checkpoints would have to be copied |
| Judge a set by whether it answers | One machine with a bad network would depose a sound job. So hosts that hear a leader rewrite a file, and that is watched |
| Machines announce themselves, and the first picks three | A pool of one or two could not begin, and a pick may be dead. The leader already spreads seats that share a host |
| **A copy for each set, which begins on one machine** | Kept. It costs one copy of the history, 146 MiB at 1.2 million steps. The copies of all but the last two sets are deleted |

A stop has no coordinators left to hear `resume`, so that command leaves a file which names the halt.

## Evidence

`python -m tests.simulation sets` runs the product's own `form` and `Archive` on a store in memory, and pauses machines between any two requests. Every machine there takes the last set for dead at once.
Five planted faults fail it. It has no agents or consensus, and its listings are atomic. `tests/faults/test_pool_coordinators.py` has simultaneous starts, a paused set that wakes, and the loss of all, on real processes.
`test_pool_meetings.py` adds partitions, a store that hangs, and a job that goes to `run`, to a fork and back.

## What is left

- Rule 3 needs a listing that shows a file made before it began. Object stores and local disks give that. An NFS client may cache a listing, and no file server was tried.
- A machine with another program may form the set of an empty pool. Its agent is turned away, and it keeps the seats until another machine takes them.

## The wait for a new set, and who watches the folder

A pool that lost two hosts with seats stood for 43 s before its next view. A trace showed three waits in a row: three time-outs for the set's file, a pause of up to 2.5 s, and one time-out in which the new leader waits for the old machines.
Three time-outs guard against a slow store. But a machine that also gets no answer from a leader has a second sign, so its time now counts threefold. The pause has gone.

| Five machines on a busy host, two of them frozen, default time-outs | Until the claim, s | Until the job runs | Until it has passed the step of the loss |
| --- | --- | --- | --- |
| Before | 36.2, 34.4, 34.1 | 51.0, 49.6, 51.2 | 52.4, 51.7, 52.8 |
| After | 13.0, 13.4, 15.0 | 26.5, 30.1, 29.1 | 28.7, 31.5, 31.7 |

Each row's three runs ran side by side, and the rows one after the other.
The new leader's time-out stays. No old agent can come back, but in that time the others gather, and a first view of the least machines would replay slowly.
Workers still begin anew. The shared history lags by a second or two, so with short steps it would seldom have a live state's step.

Each machine also listed the folder and read two files every 2.5 s, and each agent listed the checkpoints every 5 s. That is about 2,000 requests a second at 1,000 machines, by a design review's estimate.

| Who | Now looks |
| --- | --- |
| A host with a seat | As before. It writes the set's file, and sees a later claim |
| Any other host | While no leader answers it, or its leader cannot save. Without that second case, it would stay for good with three hosts whose mounts had failed |
| An agent | While its listing lacks the checkpoint that the leader names as the newest, while the job waits, and after its own work there |

An agent could have listed once at each new checkpoint. But a folder that was unmounted at that moment would then look empty at the next fault.
In a test on real processes, a machine with no seat makes no request for 6 s. The rate at 1,000 machines was not measured.
