# A machine whose workers cannot start cannot be resized away

This bug is open. It was found by an independent test of the fix of `02-checkpoint-passes-a-newcomer`,
which caused it. No release had it.

## How it showed

Under `balance`, a worker on the last of three machines was killed, and its successors hung before
`join`, as on a wedged device or disk. `samestep resize --machines 2` exited 0, and the world size
was still 3 after 45 s. The last release shrinks within a second.

With `--checkpoint-every 2`, the job also all but stopped: it was at step 39 after 45 s, where it
otherwise makes 8 steps a second.

## The cause

`Cover.owes_passes` holds for every follower, so one that never had a state owes passes for ever.
`Running.decide` puts a resize off while anything is owed, even if it would remove that very machine.

## The test

`test_a_machine_whose_workers_cannot_start_can_be_resized_away` in `tests/open/test_core.py` is
an expected failure.
