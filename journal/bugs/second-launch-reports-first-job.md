# A `launch` whose ports were taken reported the other job's result

**Found by** an independent test of suspected bugs in the operator's tools.

**How it showed.** A second job was launched on the same hosts, with the same secret and no `--port`. Its agents joined the first job as spares, and it exited 0 with that job's digest.

**Cause.** A launcher took whichever leader answered at its addresses for its own.

**Fix.** Before it writes or starts anything, `launch` takes a mark for its host and the job's first address, which the kernel frees when it dies, and tries its coordinators' ports.
If either is taken for 3 s, it exits 2 and names `--port`. That serves hosts without a coordinator too. A host that the first job does not use is refused when a leader answers that was started with
another list of coordinators. A launcher also keeps to the job id that it first saw, and names it when it asks for a stop.

A host that the first job does not use, whose list begins with the very same coordinators, is a spare for that job. That is how machines are added.

**Tests.** `test_a_second_launch_on_the_same_hosts_is_refused` and `test_a_launch_that_shares_one_coordinators_address_does_not_join_that_job`.

**Cost.** Every host must spell the coordinators' hosts alike.
