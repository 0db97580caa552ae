# A suspect with a lasting fault halted the replay that its return causes

**Found by** the outside check: `python -m tests.promises.pool --seed 701 --audit 1 --faulty --keepers --seconds 1`.

**How it showed.** A machine was outvoted, and got ranks again after its review. The ranks carried data, so that cost a replay, in which it erred again. The job exited 4 and blamed the program.

**Cause.** A replay is compared with the ledger's sums, which do not show whose slot was wrong.

**Fix.** Where slots move, a replayed step that differs is computed once more, with each slot on three machines. The odd one is outvoted.

**An attempt that failed.** 7a8066da did that in a trial too. Where the other bits went with a restarted rank, the job then finished, against `test_a_newcomer_that_computes_other_bits_stops_the_job[3]`. So a trial is now audited only if a suspect takes part.

**Tests.** `tests/faults/test_faulty_replays.py`.

**Cost.** One more attempt at the step before such a job halts.
