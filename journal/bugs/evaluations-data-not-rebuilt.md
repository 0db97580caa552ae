# A replay left out what an evaluation's function collects

**Found by** an independent test of carried data.

**How it showed.** A kill under `--recover origin` left 32 of 96 scores.

**Cause.** A replay got the stored sums, and never called the function.

**Fix.** The stored sums are marked if the function has changed something that it can reach, and a replay then calls it, which costs that time. Calls with a name are not covered, and nor are sums that 0.5.0 stored.

**Test.** `tests/postmortem/test_whole_checkpoints.py`, and the reproduction.
