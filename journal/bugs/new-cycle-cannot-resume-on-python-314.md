# new-cycle-cannot-resume-on-python-314

Open. **Found by** an independent test, on real processes.

**How it shows.** Under Python 3.14, a resume exits 1 if a pass has made an `itertools.cycle` that is in its first round. Make it before the loop.

**Cause,** from reading. Its index is -1, which `Wrapper._move` rejects. That is new since 0.5.0.

**No fix was finished, and it has no test.** It was found just before the release.
