# A library's object begins afresh if it is changed by another name (open)

**Found by** an independent test of [the fix for inner objects](library-sampler-in-own-object-restarts.md). 0.5.0 has it too.

**How it shows.** A pass calls `partial_fit` on a scaler of scikit-learn's as `scalers["g"]`, as a function's argument, or as a method's local variable. A fork exits 0 with a weight of 0.6135 for 0.6392. A kill of rank 0 can exit 4.

**Cause.** `parts/held.py` takes a library's object only if one dotted name spells both it and its method.

**Attempts that failed.** One took each object to which the running code leads, if that code names any of its public methods. All three forms then forked rightly. But it refused three of three correct programs that run today: a fork with a nearest-neighbours probe that is refitted as an argument, one with such a probe in a dict, and a shrink after one rank had refitted a ridge probe and printed its score.
Those three were written to test that weakness. A fix must first tell a refit from an update, as [this refusal](refitted-inner-estimator-refuses-resume.md) needs too.

**Test.** An expected failure in `tests/open/test_objects_and_edits.py`.
