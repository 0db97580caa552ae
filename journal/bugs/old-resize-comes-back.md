# A resize came back after a run with another `--machines`

**Found by** an independent test of resizes.

**How it showed.** A job with `--machines 2` was resized to 1, and then ran with `--machines 3` and with `--machines 2`, each time after an
interruption. The last run had one machine, and so other bits than its command asked for.

**Cause.** Only a halt cleared a resize. It was ignored while `--machines` differed from the value that it overrode, and obeyed again once they were equal.

**Fix.** The first view with another `--machines` clears it.

**Test.** `test_a_resize_does_not_outlive_a_run_with_another_size`.

**Cost.** None.
