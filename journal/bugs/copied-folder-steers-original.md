# A copy of a running host's folder stops the original job

This bug is open. It was noted as a limit of a fix, and then reproduced on real processes.

## How it showed

The `--dir` of a running `launch` was copied. `samestep stop --dir copy` then stopped the original
job.

## The cause

The copy says that it is launched, and has the original's addresses and job id. That is all that the
client checks. See `old-folder-steers-another-job`.

## The test

`test_a_copy_of_a_running_hosts_folder_does_not_stop_the_original` in `tests/open/test_gaps.py`.
