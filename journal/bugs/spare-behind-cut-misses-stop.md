# SIGTERM on a host that reached only the followers stopped nothing

**Found by** an independent test of the core under faults.

**How it showed.** A spare's host was cut from the leader's alone. It logged that it was stopping, and the job ran
on.

**Cause.** A launcher asked for the stop only after a leader's status, and a follower dropped such a request.

**Fix.** A stopping launcher that hears no leader sends a `FarStop`, which a follower passes on once. It names the
halt from which its run resumed, so a follower that was paused cannot stop a later run with it.

**Test.** `test_sigterm_on_a_host_that_reaches_only_the_followers_stops_the_job` in
`tests/launcher/test_hosts_with_faults.py`.

**Cost.** If the cut lasts, that host itself does not hear of the stop, and exits 69 after a deadline.
