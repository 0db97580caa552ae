# Hosts of one job exit 2 for a variable that rightly differs

**Open.** It is what is left of [`own-paths-refuse-launch`](own-paths-refuse-launch.md).

**How it shows.** Two hosts have a `--dir` each and no shared folder. The program prints `RACK`, which differs. The second host exits 2 before any step, and names the variable. One `--job-name` lets them join.

**Cause.** With no name, [hosts compare the variables that the program names](two-jobs-taken-for-one.md). A launcher cannot tell `RACK` from a learning rate.

**No fix was tried.** To pass over such a variable would let two jobs of a sweep train together.

**Test.** The expected failure in `tests/open/test_own_variables.py`.
