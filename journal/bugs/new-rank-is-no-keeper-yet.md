# A rank that was lost soon after it was added began without its data (fixed before any release)

**How it showed.** With [the groups in order](restore-reorders-a-group.md), `tests/promises/test_training.py` was still refused a shrink in one run of six.
Ranks 4 to 7 came at step 12 and took the others' `groups`. They were lost at step 15, and the job did not go back, so their new workers began without it.

**Cause.** The leader knew the keepers only from the last check of the state, and a large state is checked seldom.

**Fix.** A view that adds ranks makes them keepers of what all the others keep. A check in which a keeper did not vote leaves it one.

**Test.** `tests/protocol/test_new_keepers.py`.
