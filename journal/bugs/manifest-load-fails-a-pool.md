# `Manifest.load` on a lost mount fails a pool

**Found by** listing what the fix of [`unreadable-corpus-fails-a-pool`](unreadable-corpus-fails-a-pool.md) had left.

**How it shows.** A pool waits for its corpus, and its worker is killed. The next one calls `Manifest.load`, and the pool exits 1.

**Cause.** A new worker waited only for the paths that `join` is given, since any other load may be a probe for an optional file.

**Fix.** At `join`, a worker tells its agent which manifests it has read. Its successors wait for those, and for no others.

**Test.** `test_a_pool_waits_for_its_corpus_and_so_does_a_workers_successor`, with a plain load and with a mixture.

**Cost.** A manifest that the program has read before `join`, and that is then deleted for good, holds that machine's next worker still. Its log names the file.
