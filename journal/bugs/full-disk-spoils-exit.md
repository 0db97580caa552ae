# A coordinator's host with a full disk exited 1 after a good end

**Found by** an independent test of the core under faults.

**How it showed.** The job rode out the full disk, and finished or stopped. That host then printed `No space left
on device` and no digest, and exited 1.

**Cause.** The launcher replaces `run.json` at the end, which takes a new block, and let the error through.

**Fix.** If the file cannot be replaced, it is written in place. If that fails too, the job's result still stands.

**Test.** `test_a_host_whose_disk_has_filled_reports_the_jobs_end` in `tests/launcher/test_hosts_with_faults.py`.

**Cost.** The write in place is not atomic. A damaged `run.json` is named, with the advice to delete it.
