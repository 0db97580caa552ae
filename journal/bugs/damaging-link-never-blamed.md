# A link that damaged every large transfer was never blamed

**Found by** an independent test of the data path and the guards.

**How it showed.** With one bit flipped in each MiB on the way into one machine, the job made 1,379 views in a minute beside a free spare, and named no machine.

**Cause.** A report of damage named only the attempt, so the leader counted no bad link.

**Fix.** Damage to a chunk, a state or a follower's parcel is a failure of the link from its sender, like any other. A stripe's greeting says who dials, since a chunk's header has only an index among that reduction's machines, which an early chunk's receiver cannot resolve. Damage to an early chunk is reported when its attempt begins: before, entering the view erased the report. The case now ends in view 3.

**Test.** `test_a_spare_replaces_a_machine_whose_data_arrives_damaged`, `test_a_changed_bit_is_reported_and_gives_no_result`, and the simulator's `links`.

**Cost.** One more field in the greeting.
