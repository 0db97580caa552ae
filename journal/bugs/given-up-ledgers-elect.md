# Ledgers that a host had given up stood in for the one that it kept

**Found by** an independent test of the ledger and the hosts.

**How it showed.** A job began on one host, grew to three and stopped at step 44. The first host's live ledger was
then corrupt, and a launch there alone went on from step 8, with no error.

**Cause.** Its two older ledgers bore one mark, that of being left out, and so made a majority for each other. One
alone also passed, since it ended in a halt.

**Fix.** A ledger with that mark has no fellows and never suffices, so the launch exits 2. `run` removes the marks
of the ledgers that it uses, which would otherwise stay left out though they have caught up.

**Test.** `test_ledgers_that_a_host_gave_up_do_not_stand_in_for_the_one_that_it_kept`, in
`tests/launcher/test_former_hosts.py`. The test after it guards against a false refusal, and passed before too.

**Cost.** None.
