# `stop` exited 0 on a pool with no machine, and the next machine trained on

**Found by** an independent test of the operator's tools. 0.5.0 has it too.

**Cause.** It took "interrupted" for an end. A pool with its own coordinators goes on from that by itself.

**Fix.** It exits 2 and says so. Only a set of coordinators may add to the history, so the command cannot write the halt.

**Test.** `test_a_stop_does_not_claim_to_have_stopped_a_pool_with_no_machine`.

**Cost.** None.
