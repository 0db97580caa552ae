# A machine that left with notice spoilt the checkpoint that it was writing

**Found by** the logs of [the bad hour](../churn.md): `was not saved in shares: a machine has left with its share`.

**Cause.** The leader heard only members about a checkpoint, and sent the leaver away with the new view. Under churn each try could end so.

**Fix.** A machine with notice still counts for a checkpoint in shares after it has left the view. It stays until that is written, or its notice has run out.
A member lists the shares, unless all the writers have left. A file on a leaver's own disk does not count, as before.

**Tests.** `test_a_leaver_ends_its_share_of_a_checkpoint`, and on real processes `test_a_job_resumes_from_a_share_that_outlived_its_workers`.
