# A suspect with a lasting fault halts the replay that its return causes

**Found by** the outside check: `python -m tests.promises.pool --seed 701 --audit 1 --faulty --keepers --seconds 1`.

**How it shows.** A machine is outvoted on a slot, the review passes without it, and it gets ranks again. The ranks carry data, so that costs a replay, in which it errs again. The job exits 4 and gives the program as
the likely cause. No wrong step is committed, and `status` still lists the suspect. With no carried data, the machine is kept out and the job goes on.

**Cause.** A replay is compared with the ledger's sums, which do not show whose slot was wrong. Only the review itself leaves a suspect out. [`odd-machine-halts-a-replay`](odd-machine-halts-a-replay.md) is of the same kind.

**Fix.** Where slots move and there are three machines, a replayed step that differs from the ledger is computed once more, with every slot on three of them. A machine that is outvoted is a suspect. If all agree on other bits, the job halts as before.

**Tests.** `tests/faults/test_faulty_replays.py`. Only the suspect's own test was seen to fail before the fix.

**Cost.** Such a step takes three times as long, once.
