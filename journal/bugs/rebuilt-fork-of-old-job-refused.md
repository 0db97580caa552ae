# A fork at a step of 0.4.0 was refused for data that `fork` had rebuilt

**Found by** an independent test of upgrades. 0.5.0 has it too.

**How it showed.** `fork` replayed from step 0, and its checkpoint had the program's list. The fork's run exited 2, and said that it began without that list.

**Cause.** The old ledger names the list as unsaved. Both `fork._carried` and `StateChecks.note_fork` passed such names on to the fork.

**An attempt that failed.** `_carried` alone left them out, and `note_fork` put them back.

**Fix.** `Fork.is_rebuilt` says that all steps were run again, at the job's size. Only what that rerun could not save is then named.
And at a step of 0.5.0 or earlier with carried data, `fork` now replays from step 0 even if there is a checkpoint. It does so for a job of up to eight workers that took under a minute, or last ran with `--recover origin`. If that fails, it goes on as before.

**Test.** `tests/postmortem/test_forks_of_older_data.py`.

**Cost.** That replay, and a new field in the `Fork` entry.
