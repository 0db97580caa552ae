# Plain `python` was told to give an option

**Found by.** A reading of the fix for carried data. It was then reproduced on real processes.

**How it showed.** `SAMESTEP_DIR=fork python train.py` was refused with "run it with --recover lossy",
which the script would have taken for an argument of its own.

**Cause.** The leader words its advice for a launcher.

**Fix.** If the job's last words name an option, the script's last line is the `samestep run` command
that takes the job over, with a place for that option.

**Test.** `test_advice_to_give_an_option_comes_with_a_command_that_takes_it`, in
`tests/launcher/test_no_launcher.py`.

**Cost.** None.
