# A ledger that had diverged only in its last step was replaced in silence

**Found by** a reading of [the journal](../one-history.md).

**How it showed.** A killed job's ledger ended in a committed step. It met ledgers that had gone on from just before that step, and became their copy.

**Cause.** On disk, a last entry that is committed looked like one that was outvoted.

**Fix.** A coordinator that learns a step notes the log's digest in a file beside its ledger. At the next start a log with that digest is settled whole, so rule 8 refuses it and leaves it unchanged.

**What is left** cannot be mended. A follower that dies between storing a step and hearing of its commit has the same disk whether or not another stored it too. The note is not synced, so a power cut can have that effect as well.
Others lack such a step only after `adopt`, a take-up of the shared history, or damage to a majority.

**Test.** `test_a_ledger_whose_last_commit_alone_has_diverged_is_not_changed`.

**Cost.** A write of 16 bytes a step, on the ledger's thread. Its time was not measured.
