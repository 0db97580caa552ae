# A rank that blocks in an exception handler holds the job

This bug is open. It was noted as a limit of a fix, and then reproduced on real processes.

## How it showed

One of two ranks raised in its pass, and slept in the handler around the loop. With `--deadline 1`,
the job had not ended 20 s later.

## The cause

A worker whose pass has failed is excused from deadlines, since ending it would skip the rest of
that pass. See `failed-body-hangs-job`.

## The test

`test_a_rank_that_blocks_after_its_pass_has_failed_is_replaced` in `tests/open/test_gaps.py`.
