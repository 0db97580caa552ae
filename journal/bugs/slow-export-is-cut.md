# A program was killed while it wrote its own files

It is what the fixes of `replaced-rank-0-ruins-export.md` and `stop-cuts-finally-at-5s.md` had left.

**Found by** an independent test of those fixes.

**How it showed.** A replaced rank 0 woke, opened the file that its successor had exported, and took longer than a deadline.
The file was cut, and the job exited 0. After a failure or a resize, a `finally` block was killed after five seconds.

**Cause.** An agent could not tell a worker that was running its `finally` block from one that hung and had not heard the order to
exit, so both got one short time. The launcher had a fixed limit of its own, and killed at once an agent that a resize had dismissed.

**Fix.** A worker says when its program begins to unwind, and when only threads are left. `agent/farewell.py` has the table of
limits: 30 deadlines for a program that is ending, ten times that while it computes, reads or writes, and any time in
`job.unhurried()`. While an agent waits, it gives notice through a pipe, and its launcher's 35 s count from the last notice.
`examples/finetune.py` now writes its files elsewhere and renames them.

**Options that lost.** With no limit, a `finally` that waits for a crashed rank would keep its machine for good. One long limit for
all workers would make every failure wait for its hung ranks, and every stop for a loader thread that only the code after the loop ends.

**Tests.** `tests/launcher/test_farewells.py`.

**Cost.** A `finally` block that hangs holds up the exit for 30 deadlines, and the log names its rank after ten seconds. A file is
still cut if its machine fails, or if its writer does nothing for that long.
