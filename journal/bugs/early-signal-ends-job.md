# A signal during the set-up ended the job for good

**Found by.** An independent test of the fixes to the loop's end and the program's files.

**How it showed.** Under plain `python`, SIGTERM came before `join`, and its handler set a flag for
a `break`. The job was over after 1 of 20 steps.

**Cause.** Signals were heard only from `join` on.

**Fix.** They are heard from a worker's start, and under plain `python` from `import samestep`.

**Test.** `test_a_signal_before_join_is_a_stop_too`, in `tests/interface/test_leaving_unseen.py`.

**Cost.** A script that imports samestep has two more descriptors.
