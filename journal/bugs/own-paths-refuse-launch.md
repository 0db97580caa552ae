# Hosts of one job exited 2 if a variable gave each a path of its own

**Found by** the control of `late-import-differs-between-machines-rest`. [A fix](two-jobs-taken-for-one.md) caused it, and no release had it.

**How it showed.** Two hosts had a `--dir` each, and equal copies of a folder that `TASKS` named. The second exited 2, as one of another job.

**Cause.** A variable was compared by its text alone.

**Fix.** Two paths also agree if they hold the same, or both hold nothing. Leaving all paths out would have let two jobs with two configuration files train together.

**What is left.** Paths with different contents still need `--job-name`, and so does the resume of a job whose hosts have each written to their own.
Two jobs whose paths differ only outside the sample, or only in where they are to write, count as one. Jobs that differ only in a file always have.

**Tests.** `test_hosts_may_keep_equal_files_at_paths_of_their_own` and `test_paths_agree_if_they_hold_the_same`.

**Cost.** A launch with no name and no shared folder reads parts of up to 1,000 files for each such variable.
