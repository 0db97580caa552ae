# A copy of a crashed host's folder still gave an early model

**Found by** an independent test of the fix for `dead-hosts-folder-gives-old-model`.

**How it showed.** The host's own folder was refused, and a copy of it gave an old state as the newest.

**Cause.** Copies were exempt, since a backup is expected to be old.

**Fix.** They are not exempt. A copy does not show whether its host was alive.

**Test.** `test_a_host_that_died_in_the_job_gives_a_state_only_by_its_step`, in `tests/launcher/test_histories.py`.

**Cost.** Without a shared folder, a backup of one running host also gives a state only by its step.
