# A machine with another protocol waited ten minutes, and then blamed the leader

**Found by** the pool's own list of limits.

**How it showed.** It logged one warning, and exited 69 after ten minutes. That code asks a supervisor to start it again.

**Fix.** A launcher or an agent that has never heard a leader exits 2 after ten seconds, if most of the coordinators' addresses answer with another protocol.
It is not at once, since in an upgrade the old coordinators may be about to exit. A protocol's name comes before the proof of the secret, so a machine that has had a leader ignores it.

**Test.** `test_a_machine_with_another_protocol_exits_and_says_why`.
