# A checkpoint passed a newcomer that was in a pass

**Found by** an independent test of the bugs that the journal and the manual had listed.

**How it showed.** A restarted machine's heartbeats were lost from just before `join`. It got a state and began a pass, checkpoints went on,
and a resume skipped its passes 85 to 121 with no warning.

**Cause.** The leader took a follower to owe nothing if its last heartbeat, up to three periods old, showed no state. But a follower
gets its state from a peer.

**Fix.** The guess is deleted: a follower counts as owing unless the leader itself holds it back from taking a state. The first fix counted
every follower, which caused `stuck-newcomer-blocks-resize`.

**Tests.** `test_no_checkpoint_passes_a_newcomer_whose_heartbeats_are_lost`. One row of `tests/protocol/test_cover.py` asserted the
guess, and now asserts the opposite.

**Cost.** A periodic checkpoint or a resize is put off while a machine catches up. If either has been due for one deadline, the job
waits for that machine. A resize had no such bound before, and the outside check met one that a slow follower put off until the job's end. Commits record no check of the state meanwhile, so more passes may run again with `step.replayed` false.
