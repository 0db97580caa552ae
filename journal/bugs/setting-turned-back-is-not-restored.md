# A setting that the loop turned back was not restored

**Found by** an independent test of the PyTorch connector.

**How it showed.** The code before the loop set a rate, and the loop later set the first one again.
A resume exited 4.

**Cause.** A snapshot held only the settings that differed from those at `join`.

**Fix.** It also holds every setting that the code before the loop has touched.

**Test.** `SettingIsTurnedBack` in `tests/state/test_layouts.py`, which fails on d97963f.

**Cost.** None.

**Other ways.** Counting changes from the loop's start was the first fix, and broke another program:
see `setting-before-loop-by-first-step.md`.
