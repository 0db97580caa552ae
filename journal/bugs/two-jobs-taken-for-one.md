# Hosts of two launches that differ only in `--dir` and the environment trained together

**Found by** a reading of the journal's open ends, which a case then showed.

**How it showed.** One host had `SCALE=1` and the other `SCALE=2`, with the same hosts, port, secret, script and arguments. Both exited 0, with a model that neither job gives.

**Cause.** A launch was known by its script, arguments and shared folder alone.

**Fix.** Two jobs with no shared folder need two `--dir`s. So where hosts have neither a name nor a shared folder, and their `--dir` differs, the variables that the program names count as its arguments do.
A host that differs exits 2 and names the variable. Either sign alone would refuse common jobs: the manual's has a folder for each host, and a cluster gives each host variables of its own.
Only keyed digests of the values are sent, and the ledger gets none.

**What is left** cannot be mended. Launches that differ only in something that a correct job's hosts may differ in, such as a local file, are also one correct job that treats its hosts differently. Only the user knows which is meant, and `--job-name` says so.
A variable whose name is computed, or stands only in a library or a configuration file, is not compared either.

**Test.** `test_hosts_with_other_folders_and_settings_are_two_jobs`.

**Cost.** A correct job with a `--dir` for each host, no shared folder, and a variable of its own for each host now needs `--job-name`, unless that is [a path to equal files](own-paths-refuse-launch.md). Such a launch parses the program's own modules once more.

**A regression of the comparison of paths.** An independent test had two data sets with 1,000 folders each. The sample ended before any file, and the hosts trained together. A sample that is cut short now proves nothing, so such hosts need `--job-name`. `test_paths_agree_if_they_hold_the_same` has the case.
