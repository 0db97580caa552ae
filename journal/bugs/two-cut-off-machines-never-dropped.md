# A job that may shrink dropped only one of two cut-off machines

**Found by** an independent test of the cluster under load and faults.

**How it showed.** Two of five machines lost their links to the other three. Under `--min-machines 2` the job shrank to four, and committed nothing more.

**Cause.** A machine that had been dropped was still a spare, and took the next suspect's place.

**Fix.** The leader chooses [the largest set of machines without a bad link](../bad-links.md), and grows back only by spares that have none to a member or to each other.

**Test.** `test_a_job_that_may_shrink_drops_every_machine_that_is_cut_off`, and the simulator's `links`.

**Cost.** A partition that lasts for two attempts can now shrink such a job by many machines, for 30 time-outs.
