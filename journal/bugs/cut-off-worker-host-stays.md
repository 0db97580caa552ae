# A cut-off host with no coordinator was slow to read the job's end

**Found by** an independent test of the fix for `one-cut-link-strands-launch`.

**How it shows.** The fourth host's packets were dropped, and the job was stopped. That host was still in `launch` after 200 s, where a
coordinator's host left after 40.

**Cause.** Such a host asks nothing while it seems connected, and a silent link counts as up for 900 s. It looks at the shared folder only when
a question gets no answer. So it should leave after those 15 minutes, which nobody has waited for.

**Not built.** To look at the folder all the time was weighed. Every host would poll the shared folder throughout the job, and one whose
program is still exporting could take the halt there for a missed end.

**Fix.** Such a host asks every five seconds whether anyone leads. That costs the leader no status. With no answer it goes on as any host with no leader.

**Test.** `test_a_cut_off_host_with_no_coordinator_reads_the_end_in_the_shared_folder`, in `tests/launcher/test_hosts_with_faults.py`.

**Cost.** One small question to each coordinator from each host, every five seconds.
