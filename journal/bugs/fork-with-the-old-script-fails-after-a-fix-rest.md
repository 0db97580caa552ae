# A fork with the old script is refused if its fix cannot be checked (open)

**Found by** the independent test that found [the mended case](fork-with-the-old-script-fails-after-a-fix.md).

**How it shows.** A job with a large state crashes after step 10, goes on with a fix, and crashes again before a state is recorded. `fork --at 9 -- old.py` exits 2, and advises the very script that it was given. With no script it works.
A fork with no script also exits 2 if the fix ran in a folder that is gone. It then asks for a script or a link.

**Cause.** The job went on from the fix's state, so the old script's is compared with that. `own_state` gives only one that a recorded state has checked.

**No fix was tried.** It was found just before the release.

**Test.** An expected failure in `tests/open/test_saved_gaps.py` has the first form.
