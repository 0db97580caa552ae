# A fork's callback collected its parent's steps twice

**Found by** an independent test of carried data.

**How it showed.** A fork at step 26 exported steps 0 to 24, and then 0 to 39.

**Cause.** The fork's first checkpoint restored the list, and the count of delivered rows went back to 0.

**Fix.** The count goes back to that checkpoint's. The `Fork` entry says whether the parent's callback collects, since the parent may have learned that after the fork's step.

**Test.** `test_what_a_forks_callback_collects_has_each_step_once`.

**Cost.** A callback that both collects and logs no longer sends the parent's steps to the fork's logger.

**What is left.** A checkpoint of 0.5.0 has no count, so a fork at one still delivers every step again.
