# A late change to `state` by the callback of `job.on_metrics` went unnoticed on a lone worker

**How it showed.** The callback changed the state at step 30, and the job exited 0. The callback runs at no fixed step, so the result depended on timing.

**Cause.** After three batches of rows, the state was checked only for about one 200th of the time. With several ranks that is enough, since only rank 0 runs the callback and the ranks' digests then differ.

**Fix.** A lone worker checks around every batch. That costs it up to two digests of the state for each step, if it has a callback. The cost was not measured.

**Test.** `test_a_late_change_by_a_lone_workers_callback_is_refused`, which exited 0 before the fix.
