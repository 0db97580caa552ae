# `status` on a pool's URL said "0 machines"

**How it showed.** In a new user's trial, `status --dir s3://...` printed `pool 0 machines` while four were training.

**Cause.** It read only the history, which has no list of agents.

**Fix.** It [asks the coordinators that the folder names](../running-a-pool-from-its-url.md). If it cannot, it counts the last view's machines.

**Test.** `test_every_command_takes_the_url`, in `tests/stores/test_pool_by_url.py`.
