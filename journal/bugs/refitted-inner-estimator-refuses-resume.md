# An estimator that a method refits refuses a resume (open)

**Found by** an independent test of [the fix for inner objects](library-sampler-in-own-object-restarts.md), which caused it. 0.5.0 runs this program rightly.

**How it shows.** A method calls `self.knn.fit(...)` before each use. A fork, or the resume of a long job, exits 2 and names `probe.knn`. Likewise, a shrink is refused if a method only prints from a library's average of timings.

So is a job that evaluates from a `DataLoader` with both a `generator` and `persistent_workers`, which 0.6.0 resumed with that generator begun afresh. The loader draws from it, and gains an iterator with processes. Either option alone is fine.

**Cause.** Such an object is now carried data, as a global one was already. The fitted estimator holds a KDTree, which cannot be saved.

**Why it is open.** No fix was tried. To take `fit` for a fresh start would be a guess, since `warm_start` or a generator carries something. The earlier fix stays, since its bug was a wrong result with no error.

**Test.** An expected failure in `tests/open/test_objects_and_edits.py`.
