# A machine that got only small packets held a pool for good

**Found by** an independent test of the cluster, on real processes. Version 0.5.0 has it too.

**How it showed.** One member of eight lost every frame of over 1,464 bytes on the way to it. The job waited for its answer, and the lead moved every 7 s.

**Cause.** Its heartbeats arrived, and no reply did. So it called the followers, of which one took the lead after two time-outs. A leader needs ten to [find a machine deaf](deaf-machine-holds-a-job.md), and each began to count anew.

**Fix.** A follower that has once challenged for an agent waits twenty time-outs before it does so again at the same step. The lead thus goes round once and rests, and that leader drops the machine. If the job lacks machines, followers wait no longer than before.

**Tests.** The four cases of `tests/simulation/test_deaf_stories.py` fail without the fix. On real processes, with time-outs of 3 s, the job went on after 49 s with five hosts and a limit of 130 bytes, and after 52 s with coordinators apart. The case of eight hosts went on after 58 s with a first form of the fix. Each is a single run.

**Cost.** Such a machine costs about twenty time-outs, where one that is cut off wholly costs two.

**A lead.** The independent test twice saw a hang of 170 s with coordinators apart and 130 bytes, in which the lead stayed and the agent left the roster and came back. The run above did not show that, and its cause is unknown.
