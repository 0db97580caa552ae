# A shrink trusted an old comparison

**Found by** an independent test of carried data.

**How it showed.** A resize dropped a line that only the leaving rank had added, 15 steps before.

**Cause.** The leader went by the last search.

**Fix.** Before a shrink or a departure with notice, a job with keepers has every rank search, and records the result. That costs one round of votes. A machine that is lost without notice is still judged by the last search.

**Test.** `test_a_shrink_sees_what_a_leaver_has_collected_since_the_last_search`, and the reproduction.
