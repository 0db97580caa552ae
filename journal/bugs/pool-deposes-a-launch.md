# A pool's machine deposed a launch that had taken the job over

**Found by** an independent test of pools.

**How it showed.** A pool with its own coordinators was stopped, and `launch --hosts` went on from its shared folder. A late machine of the pool then began a new set,
deleted the launch's lock, and took the job from it.

**Cause.** It told the pool's own coordinators from another job's by their ports, and both have the same default.

**Fix.** A pool's own coordinators end their name in the lock and the lease with a mark. Any other live holder is left alone. The guess by ports is gone.

**Test.** `test_a_pools_machine_leaves_a_launch_alone_that_has_taken_the_job_over`.
