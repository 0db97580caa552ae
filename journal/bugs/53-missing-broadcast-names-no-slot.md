# The stop for a missing key named no slot

**Found by** an independent test of the bugs that the journal and the manual had listed.

**How it showed.** One worker held eight slots, and slot 5 left out a broadcast. The message named only rank 0.

**Cause.** An agent reported only whether all of a rank's slots had given a key.

**Fix.** It reports the leaves that are missing, and the message names their slots. A complete key takes no more room in the report than before.

**Test.** `test_the_slot_that_left_a_key_out_is_named`.
