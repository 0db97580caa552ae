# A kept step was dropped with no word

An independent test of carried data found it.

- How it showed: `best_step` was None after a resume, and the job exited 1.
- Cause: Each object of samestep's was excused.
- Fix: A step's number, epoch, slots and metrics are saved. It comes back as a namespace of those.
- Test: `tests/state/test_whole_restore.py`, written after the fix.
