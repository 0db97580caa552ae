# A second bad link was never acted on

**Found by** an independent test of the cluster under load and faults.

**How it showed.** With four machines, two spares and two separate bad links, one machine was replaced. Then the same view was tried for ever, and `status` often named nothing.

**Cause.** The leader left out one suspect, the machine on most bad links. That stayed the one that it had already replaced.

**Fix.** A view has [none of the links that have failed](../bad-links.md). `status` names them in the pause between attempts too.

**Test.** `test_two_spares_replace_an_end_of_two_links`, `tests/protocol/test_bad_links.py`, and the simulator's `links`.

**Cost.** A bounded search in each roll call while bad links are known. When no view can work, the leader tries different machines in turn, which restarts their workers.
