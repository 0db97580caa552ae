# A host that was dropped after a stop could not know that the job went on

It is what the fix of `unlisted-ledgers-are-forgotten.md` has left.

**How it shows.** A job with no shared folder stops at step 3 on A and B, and goes on to step 9 on A alone. Launched on B alone,
it resumes from step 3. A's ledger is not changed, and the two are refused as diverged if they meet.

**Cause.** B's disk and command line are, to the byte, what they would be had A died after the stop. The manual promised that this
move works, so a ledger that ended in a stop was taken for the latest.

**Tried.** Refusing every minority, with no way out. It broke the shrinking of a stopped job from three hosts to one. No rule on B can keep that move and refuse this one.

**Fix.** Every minority is refused, and the message prints the [`samestep adopt`](../runs.md) by which the user says which of the two it is.

**Test.** `test_a_host_that_was_dropped_after_a_stop_does_not_go_on_alone`, in `tests/launcher/test_adopt.py`.

**Cost.** One more command for such a shrink. A majority of the ledgers of earlier coordinators is a whole old copy of the job, and still resumes like any copy.
`status` on a dropped host's folder still reports the halt that it saw. [`stop` there exits 2](stopped-host-cannot-know-rest.md).
