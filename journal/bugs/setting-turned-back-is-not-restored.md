# A setting that the loop turned back was not restored

**Found by** an independent test of the PyTorch connector.

**How it showed.** The code before the loop set a rate, and the loop later set the first one again.
A resume exited 4.

**Cause.** Changes were counted from `join`, and not from the loop's start.

**Fix.** What the code before the loop changes becomes part of the baseline.

**Test.** `SettingIsTurnedBack` in `tests/state/test_layouts.py`, which fails on d97963f.

**Cost.** None.

**Other ways.** Taking the whole baseline anew at the loop's start would be wrong on a restored
worker, whose layers the restore has changed.
