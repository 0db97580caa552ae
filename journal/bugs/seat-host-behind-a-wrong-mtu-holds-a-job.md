# A leader behind a wrong MTU held a job

**Found by** an independent fault check. It is what [an earlier fix](machine-behind-a-wrong-mtu-holds-a-pool.md) had left.

**How it showed.** The leader's host gets only packets of up to 1,000 bytes. In a design review, with time-outs of 3 s, a pool of five went on after 53 to 86 s, and after 10 s if that host was cut off wholly. A job that had to wait did not say why.

**Cause.** A status is small, so that host still won elections. The others led for less than the ten time-outs that found an agent deaf.

**Fix.** The first status of each connection between coordinators, and then two a second, carry 9,000 more bytes. All that follows a lost packet waits behind it, so that host is soon cut off.
An agent is deaf after two time-outs of unheard replies, and a job that waits names its link. A wrong guess costs a view, since the agent is taken back once it hears.
That pool now goes on after 20 to 29 s in five tries on a loaded machine, against 7 s. The rest was not traced.

| Option | Cost on each link |
| --- | --- |
| Fill every status | 180 KB/s. A trial of it took 19 to 28 s |
| Fill two a second | 18 KB/s. Chosen |

**Tests.** The two on small packets and a wrong MTU in `tests/faults/test_bad_links.py`, and `test_a_job_that_waits_for_such_a_machine_soon_names_the_link`.
