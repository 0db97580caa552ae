# After a kill and a requeue, a former first host could not take a lost seat

**Found by** an independent test of [the note of a last commit](last-entry-replaced-in-silence.md). No release had it.

**How it showed.** The shared history had lagged by one step. That host was summoned, logged "have diverged", and the seat stayed dead.

**Cause.** Its ledger was compared with the shared history only at its launch, before the two differed.

**Fix.** It is compared again at a summons, and kept aside if only its last entry was given up.

So is one with more such steps, if it is this job's and the shared history parts from it with a take-up. It is moved whole to `outdated-*`.
That happens only at a summons, when the job already runs without those steps. A launch that would begin from such a ledger still exits 2.

**Test.** `test_a_spare_whose_last_commit_a_requeue_gave_up_can_take_a_seat`.

**Cost.** A host with an old ledger starts its spare after that look, or after ten seconds if the folder hangs.
