# A suspect with a lasting fault halts the replay that its return causes

**Open.** It was found by the outside check: `python -m tests.promises.pool --seed 701 --audit 1 --faulty --keepers --seconds 1`.

**How it shows.** A machine is outvoted on a slot, the review passes without it, and it gets ranks again. The ranks carry data, so that costs a replay, in which it errs again. The job exits 4 and gives the program as
the likely cause. No wrong step is committed, and `status` still lists the suspect. With no carried data, the machine is kept out and the job goes on.

**Cause.** A replay is compared with the ledger's sums, which do not show whose slot was wrong. Only the review itself leaves a suspect out. [`odd-machine-halts-a-replay`](odd-machine-halts-a-replay.md) is of the same kind.

**An attempt that failed.** With 7a8066da, a replayed step that differed was computed again on three machines, and the odd one was outvoted. That mended this bug, and five faulty replays of an independent test ended rightly.
But where the other bits went with a rank, the job then finished. `test_a_newcomer_that_computes_other_bits_stops_the_job[3]` wants exit 4 there, and failed in three runs of three. So the fix was taken back.
Whether that job's model was right was not checked.

**Test.** `test_a_suspect_that_errs_again_in_a_replay_is_kept_out`, in `tests/open/test_faulty_hardware.py`.
