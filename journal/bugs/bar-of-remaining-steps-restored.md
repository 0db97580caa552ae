# A bar of the remaining steps got the whole job's count

**Found by** an independent test of the fixes to carried data. No release had it.

**How it showed.** With `rates = schedule[job.first_step:]` and `rates[bar.n]`, a resume exited 4.

**Cause.** Each bar was restored unless the source added its count to `job.first_step`.

**Fix.** That is undone. No bar is restored in a file that uses `job.first_step`.

**Cost.** [A bar beside another use of it](bars-count-beside-first-step.md) began at 0 again, until it got a rule of its own.

**Test.** `tests/state/test_exempt_data.py`.
