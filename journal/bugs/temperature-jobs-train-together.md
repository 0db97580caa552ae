# Two jobs that differed in `TEMP` trained together

**Found by** an independent test of [the comparison of hosts' variables](two-jobs-taken-for-one.md).

**How it showed.** Launches with temperatures of 1 and 2 both exited 0, with a sum that was neither's.

**Cause.** `TEMP` was left out as a host's own folder.

**Fix.** It and the like are left out only if they hold an absolute path.

**Test.** `test_only_settings_that_the_program_names_count`, in `tests/launcher/test_settings.py`.

**Cost.** None.
