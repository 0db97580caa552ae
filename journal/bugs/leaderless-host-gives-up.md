# A host that still reached a coordinator gave up after ten minutes

**Found by** an independent test of the core under faults.

**How it showed.** Two of three coordinators' hosts were down for over ten minutes. The third exited 69, which
ended the last coordinator and its workers. The manual says that only a machine that reaches no coordinator gives
up.

**Cause.** The time of the last contact was renewed only between two statuses, and never while the launcher waited
for one.

**Fix.** It is renewed during that wait too.

**Since reversed,** for the cost below. [Every host now gives up](../runs.md) after ten minutes with no leader. `test_a_leader_that_is_busy_with_the_shared_folder_is_waited_for`,
in `tests/launcher/test_hosts_with_faults.py`, has the wait that remains.

**Cost.** A host always reaches its own coordinator. So a coordinator's host that is started after its job has ended waits until it is stopped,
and so does one that is cut off when the job ends. An independent test saw the second still there after eleven minutes
(`cut-off-coordinator-host-never-exits`). Such a host cannot tell a finished job from a lost majority, for which the manual promises to wait.
SIGTERM ends it. With a shared folder it reads the halt there: see `one-cut-link-strands-launch.md`.

That test also saw a cut-off host without a coordinator stay for over eleven minutes. By reading, its idle links count as connected
for the kernel's 900 s, and the ten minutes begin after that.
