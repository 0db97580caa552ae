# A pool failed for good once its corpus had been away for 17 seconds

**Found by** an independent test of the known limits.

**How it showed.** The corpus's folder was renamed, as when a mount is lost. The pool exited 1, and needed `samestep resume` by hand.

**Cause.** A read gave up after 15 s, in a pool too, and that counted as the program's crash. The next workers replayed step 0, where a missing file is reported at once.

**Fix.** A pool's worker waits without limit for a corpus that it has read before. So does its successor, for the corpus and the manifest that `join` is given, if its machine has voted for two commits.
One machine that alone cannot read then [counts as hung](hung-newcomer-stalls-pool.md). A newcomer that has never read is turned away for its crashes, as before.

**Test.** `test_a_pool_waits_for_its_corpus_and_so_does_a_workers_successor`.

**Cost.** A file that is gone for good holds a pool still, and only the log names it. A stop then takes as long as for any hang of all ranks.
A program that calls `Manifest.load` on the lost mount still fails the job, once its workers have been replaced. That call may be a probe for an optional file, so it cannot wait.
