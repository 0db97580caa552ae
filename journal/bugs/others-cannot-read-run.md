# Only a run's owner could read it

**Found by** an independent test of the operator's tools.

**How it showed.** Under umask 022, another user's `status`, `steps`, `verify`, `show` and `load_state` failed with "run.json: Permission denied".

**Cause.** `run.json` had mode 600, though it holds no secret, and every tool reads it.

**Fix.** It follows the umask, but only its owner may write to it. An older run gets that mode at its next start, or by `chmod`.

**Tests.** `test_another_user_can_read_a_finished_run` and `test_another_user_can_read_a_running_job_and_does_not_take_it_for_ended`.

**Cost.** Others can see the coordinators' addresses.
