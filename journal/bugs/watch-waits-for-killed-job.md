# `status --watch` by addresses waited for ever on a killed job

**Found by** reading, and then reproduced.

**Cause.** It ended only at a halt. With `--dir` it also ends when every coordinator's address refuses connections.

**Fix.** By addresses it now exits 69 then, after `--timeout`, if it has seen the job. A watch may begin before its job does, and a silent host may still run it, so those wait.

**Test.** `test_a_watch_by_addresses_ends_when_the_job_is_killed`, in `tests/launcher/test_ends.py`.

**Cost.** A watch also ends if all coordinators are down for `--timeout`, though they come back later.
