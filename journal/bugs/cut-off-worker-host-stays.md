# A cut-off host with no coordinator is slow to read the job's end (open)

**Found by** an independent test of the fix for `one-cut-link-strands-launch`.

**How it shows.** The fourth host's packets were dropped, and the job was stopped. That host was still in `launch` after 200 s, where a
coordinator's host left after 40.

**Cause.** Such a host asks nothing while it seems connected, and a silent link counts as up for 900 s. It looks at the shared folder only when
a question gets no answer. So it should leave after those 15 minutes, which nobody has waited for.

**Not fixed.** To look all the time was weighed and not built. Every host would poll the shared folder throughout the job, and one whose
program is still exporting could take the halt there for a missed end.

**Test.** An expected failure in `tests/launcher/test_hosts_with_faults.py`.
