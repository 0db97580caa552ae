# A script with `"_".join(...)` was refused as another job

**Found by** an independent test of [the comparison of variables](two-jobs-taken-for-one.md). No release had it.

**How it showed.** A host that was started by `nohup` exited 2, for having "another _".

**Cause.** Any quoted word counted as a variable, and a shell sets `_` to the command's path.

**Fix.** A word counts only if it is in capitals, or is looked up in the environment. The variables of a shell, a login and Slurm are left out, but for an array's task.

**Test.** `test_only_settings_that_the_program_names_count`.

**Cost.** A name in small letters that is looked up indirectly is not compared.
