# A fork with the old script is refused if its fix cannot be checked

**Found by** the independent test that found [the mended case](fork-with-the-old-script-fails-after-a-fix.md).

**How it shows.** A job with a large state crashes after step 10, goes on with a fix, and crashes again before a state is recorded. `fork --at 9 -- old.py` exits 2, and advises the very script that it was given. With no script it works.
A fork with no script also exits 2 if the fix ran in a folder that is gone. It then asks for a script or a link.

**Cause.** The job went on from the fix's state, so the old script's is compared with that. `own_state` gives only one that a recorded state has checked.

**Outcome.** `fork` now [refuses every step whose state is not recorded](fork-after-the-last-state-is-unchecked.md), with any script, and names one that works. So the comparison that gave this advice is gone.

**Test.** `test_a_fork_near_an_edit_begins_at_a_state_that_the_job_had`, in `tests/postmortem/test_rebuilt_states.py`.
