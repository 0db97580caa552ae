# One kill and a long pass kept a lone survivor's change

**Found by** an independent test of 0.4.0.

**How it showed.** In a job of two, one pass took over three deadlines on both ranks. Rank 0 alone changed `state` in it, and rank 1 was killed.
The job exited 0 with the change. Without the kill it exited 4.

**Cause.** The survivor had ended that pass, so the new worker lagged by the pass's whole length and was evicted. The pass was then given up, and the state copied.

**Fix.** No pass is given up (`../matched-passes.md`). The others lag a survivor only once they have had as long as it took itself.

**Test.** `test_a_change_in_a_long_pass_is_found`, and `test_no_worker_is_evicted_from_a_long_pass_that_is_replayed` in the simulator.
