# A pass that hung on one machine held a pool that had a spare

**Found by** an independent fault check. 0.5.0 has it too.

**How it showed.** Rank 0's pass hung on one machine, as on a stuck mount. With carried data the pool made no step in 180 deadlines. Without, each step cost three deadlines and a lost pass.

**Cause.** `Deadlines._note_replaced` never counted rank 0's pass against its machine, since that rank often has long work of its own. And `unstarted._free` kept any machine whose pass had to run again.

**Options.** A design review tried counting the first replacement. Then each long export of rank 0 would take a machine out of the pool. So it is the second that counts, if it comes before the pool has worked for as long as one hang costs.

**The fix.** That machine is then left out until the next commit, and in a pool a pass that must run again may do so on another. It is never rested for this, or a rank 0 that is slow anywhere would rest one machine after another.
A pass that spins gets its three tries, and then falls under [the rule for failures](failed-restart-fails-a-pool.md).

**What failed.** At first a pass could move any number of times. In an independent test, a sound pass of 14 deadlines moved, and the machine's return made a program with carried data replay that pass, which moved it again.
The pool made two or three steps in 40 s, and had 76 of 100 after 330 s, where 0.6.0 finished in 184 s. Now a leader moves each pass once, and that job took 185 s.

**Tests.** `test_a_long_pass_moves_only_once_however_often_it_is_replayed`, `test_a_pool_moves_rank_0_from_a_machine_on_which_its_passes_hang` and `test_one_long_pass_of_rank_0_costs_a_pool_no_machine`, in `tests/simulation/test_hung_machine_stories.py`.
