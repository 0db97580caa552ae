# A hard-link copy rolled its original back

**Found by** an independent test of copied runs.

**How it showed.** Running a `cp -al` copy took the original from 90 committed steps to 60.

**Cause.** SQLite writes its database and log in place.

**Fix.** A ledger first gives itself its own copy of each file that has another link. That needs room for the copy, once.

**Test.** `test_a_copy_that_was_made_with_hard_links_goes_its_own_way`.
