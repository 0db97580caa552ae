# Epochs under `map` were refused

An independent test of carried data found it.

- How it showed: `list(map(train_epoch, range(3)))` exited 2 in its second epoch.
- Cause: A loop in C has no frame, so the epoch's `for` passed for the job's loop.
- Fix: A call such as `list` counts as a library's loop. Its place cannot be saved, so a long job is still refused at a resume, by name.
- Test: `tests/interface/test_mapped_epochs.py`.
