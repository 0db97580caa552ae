# `replay` and `fork` ran whatever a folder from someone else chose

**Found by** reading what the two commands take from a folder, before the release.

**How it showed.** `samestep fork RUN --at 6 --dir NEW` on another user's folder ran their script, and so did `replay`. With a script of one's own, their checkpoint made it call a function of their choice.

**Cause.** Nothing told a user's own job from another's.

**Fix.** [Notes in the user's home, and `--trust`](../trusting-a-folder.md).

**Tests.** `tests/postmortem/test_trusted_folders.py`.
