# A checkpoint with nothing to carry made later ones count as lossy

**Found by** `test_each_kind_under_random_strikes[23]`, in one of four runs of CI. Its checkpoints fall by the clock.

**How it showed.** A job was restored from the checkpoint of step 3, whose step first drew from a generator outside `state`. Its next restore exited 2, and called the generator lost.

**Cause.** A checkpoint in which no rank carries anything has no section for that, so its workers took it for a live state, and noted that they lack the passes before step 3.
The leader excuses that up to the last search that found nothing. But step 3's search came after its draw, so that was step 1.

**Fix.** The leader also excuses a step whose checkpoint the job has gone on from.

**Seen beside it** (see `read-mark-lost.md`). After the first restore, the ledger's findings no longer had the mark `(read)` for the generator. The job still went back to a checkpoint at its next kill.

**Test.** `test_a_checkpoint_from_just_before_any_data_was_carried_lacks_nothing`, which exited 2 before the fix.
