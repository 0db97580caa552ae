# With `balance`, a hung keeper held the job for good

**Found by** an independent test of the cluster, under its fault load. Version 0.5.0 has it too.

**How it showed.** Rank 0 kept a list, and its worker was paused once. The ledger gained two views a second, all "the others cover for" that machine, and no deadline ever ran out.

**Cause.** The leader ended the view to cover for the late machine. No plan can leave a keeper behind, so the roll call made the same view again. Each view began the deadline anew.

**Fix.** The leader tries to cover for one machine at most twice at one step, whatever made the tries fail. Then it waits, and the deadline runs. The second try is for a first that failed by chance. To foretell the roll call's plan would have been a second copy of its rules.

**Tests.** `test_the_deadline_of_a_hung_keeper_runs_out_with_balance` in the simulator, whose three seeds fail without the fix, and `test_a_hung_keeper_is_replaced_though_nobody_can_cover_for_it` on real processes.

**Cost.** A late keeper still costs two needless views. The case ends in view 5, and its controls in view 3.
