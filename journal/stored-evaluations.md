# Evaluations: shared only by name, and stored in the ledger

## Problem

Two kinds of program ended with exit 0 and a wrong result under 0.2.0.

1. Two ranks shared out settings to try, with `for factor in [1, 100][job.rank :: job.world_size]`.
   Their lambdas had the same code and another closure. For 640 and 64,000, both got 32,320.
   [evaluation.md](evaluation.md) tells how values were once compared, and why that was given up.
2. Sums were not stored, so the manual advised `not step.replayed` around the call. A `break` or a
   `state["best"]` under that guard was then skipped by a replay. Without the guard, a replay paid
   for every evaluation again, and a timing came out differently.

## Who shares the work

We wanted to keep unnamed calls fast, and found no sound way. A rank's function may read a file, so
it can only be observed by calling it. If rank r does not run its function on part p, a function
that differs only on p looks the same to us. So whoever wants the right sum for every rank must run
every part on every rank, or be told that the functions are alike. These were weighed, not built:

| Way | Why not |
| --- | --- |
| Compare code, closures and globals, and share if they are equal | Files, variables and objects in C stay unseen. It was tried in part, and stopped correct jobs twice |
| Each rank repeats a few parts | It misses a difference on a rare record, and a rounded timing looks like a difference |
| One rank computes for all | No mixture, but the other ranks get the sums of a function that is not theirs |
| Each rank computes, and takes the first rank's value for keys that do not repeat | A noisy loss is such a key, so a rank could get another setting's loss |

So a call without a name is the rank's own pass, and `name=` is the program's word that the ranks
agree. `journal/experiments/evaluation_names.py`, with 16 workers on a 32-core AMD EPYC whose load
average rose from 14 to 65 meanwhile:

| | 2,000 parts of 5 ms, median of 3 | One free part, median of 200 |
| --- | --- | --- |
| 0.2.0 | 0.79 s | 0.9 and 1.2 ms |
| With a name | 0.85 s | 4.6 ms |
| Without | 10.90 s | 3.1 ms |

Storing costs 2 to 4 ms a call. An old program's evaluations get slower by up to its world size
until it adds a name, so rank 0 says that once when a pass takes over 10 s. `worker/identity.py`,
`Author` and the second and third passes are gone.

**No cross-check of named calls.** A named call is the one way to put a timing in the state. A check
of results cannot tell a rounded timing from a wrong setting, and a check of code cannot tell a
logging wrapper from one. Both would stop correct programs, as [three trials](bugs/14-named-evaluation-mixes-functions.md) bore out. The calling lines stay in the key, so
one name that is used on two lines by mistake gives two evaluations.

## What is stored

A named call is one entry. An unnamed call needs to know, for each rank, what that rank computed.

| Way | Entries for 512 ranks | Verdict |
| --- | --- | --- |
| One entry for each rank | 512, appended one after another | Too many |
| The first result, plus an entry for each rank that differs | 1 | Unsound. A rank that died before it could differ would get the first result in the replay |
| **Each different result, with a bitmap of its ranks** | 2 | Built |

The first rank waits for its entry. A rank that computes the same sums gets them at once, since the
ledger has them, and its bit is written when all ranks are in or at the next commit. If that second
entry is lost with the leader, those ranks compute again, which costs only time.

Results that differ between ranks cannot decide the state, or the ranks would part ways. Storing
them only saves time, so it stops at eight. `docs/evaluation.md` has the measured sizes.

A page of 512 entries could now pass the limit of 64 MiB on a message, so pages are cut by size.

## When stored sums may answer

The key is a digest of the program's files and arguments, the step, the whole state, the manifest,
the batch, the name or else the world size, the program's own calling lines, and a count among equal
calls. The world size is there because rank 1 of 2 and rank 1 of 3 may be given other settings.

No key can see a variable or a configuration file. A finished job that is run again with
`TASK=other` must not get the last task's sums. So only sums from a pass of the loop outlive the
launch that made them, where a launch begins with a view in which every agent is new. Counting halts
would not do, since a killed job writes none.

A worker cannot always tell that the program has left its loop. After a `break` from
`bar = tqdm(job.map_reduce(...))` the generator stays open, so the code that follows counts as part
of the last pass. At first the last pass of a finished job was therefore never trusted. That rule
went, because it could not fire: a finished job that is run again makes no pass, and one that
replays is not finished until the replay ends. What remains is a program that holds its iterator,
breaks, evaluates, and replays that pass later under other variables.

One more hole is left on purpose. A pass that picks what to evaluate from something outside the state,
such as which result files exist, gets the sums that the same line gave the first time. We weighed
adding the plain values that the function is bound to to the key. That misses attributes and files
all the same, and a counter of calls or a starting time in the closure would defeat the store, and
with it the promise that a timing replays.

## What nearly went wrong

- **A frozen rank.** With shared work, the answer ended a frozen worker's exemption from deadlines.
  A rank that computes alone gets no such answer, and would have been waited for without end. Now
  it tells its agent after each part, and loses the exemption when another rank has finished and
  it has been silent for a deadline. A rank that is only slow keeps it.
- **A function that changes the state** was caught after the answer came. By then its sums would be
  stored, and the next launch would replay past the mistake. Each worker now checks the state before
  it hands in its first sums.

## Tests

`tests/protocol/test_evaluation_scheduler.py` simulates the protocol with lost messages, dying workers and new
leaders. We planted four bugs, one at a time, and it found each: answering before the ledger has the
sums, ignoring the bitmap of ranks, ignoring the launch, and not looking up named sums.
