# `fork` took an edited settings file for the same program

**Found by** an independent test of the fix for `fork-unchecked-state`.

**How it showed.** The program read `config.json` before `join`. With that file edited, `fork --at 21` logged that a later
step could not be repeated, and exited 0 with a state that the parent never had. The same edit in the script was refused.

**Cause.** Only the job's own program may rebuild a state that the ledger cannot check. `fork` and `--until` judged
that by the code and the arguments, and left out the files that the program reads.

**Fix.** Both count those files too, but for the ones that the program itself writes in its loop.

**Test.** `test_an_edited_settings_file_is_no_more_trusted_than_an_edited_script`, in `tests/postmortem/test_rebuilt_states.py`.

**Cost.** Past the last recorded state, a fork needs the settings files as they were.
