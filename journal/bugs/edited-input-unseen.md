# A new worker trains on an edited file

This bug is open. It was noted as a limit of a fix, and then reproduced on real processes.

## How it showed

The program read a rate from a file before `join`. The file was edited, and the worker killed. Its
successor read the new rate, and the job exited 0 with 24 where 12 is right. That held for a file
with a zero byte, one over 1 MiB, and one opened from C. With a small text file that Python opened,
the test passes.

## The cause

`Files` learns of reads through Python's audit hook, which C code bypasses, and digests only text
files of up to 1 MiB.

## The test

`test_a_new_worker_does_not_train_on_an_edited_file` in `tests/open/test_gaps.py`.
