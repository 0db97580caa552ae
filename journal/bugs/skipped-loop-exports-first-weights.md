# A program that skips its loop wrote the first weights over its export (fixed, with a limit)

**Found by** running scripts in the style of 0.4.0's manual against [the later restore](../restoring-when-the-loop-begins.md). No release has it.

**How it showed.** `if job.first_step < 12:` guards the loop, and the export follows. When the finished job was run again, or a worker was killed in the last pass, the
export had 0 for 12. The job then exited 2, but the file was gone.

**Cause.** The refusal of a program that never asks for a step comes at the program's end.

**Fix.** The program is [stopped where it can no longer reach its loop](../skipping-the-loop.md). With no step left it starts again with the last state, and otherwise the job exits 2.
A first fix loaded the last state at a read of `job.first_step`. It missed a skip on a file, and any skip with steps left.

**What is left.** A skip that the source does not show beforehand is found only afterwards. The decision shows why, and the manual states it. The second start has [a bug of its own](skipped-loop-has-one-state.md).

**Tests.** `tests/interface/test_no_step_left.py` and `tests/worker/test_skip_watch.py`.

## An independent attempt to refute that

**Verdict: the argument stands for an export above the choice. It did not cover a plain guard that the reader gave up on.**

Six programs had `if not os.path.exists(export): fit(job)`, with the export below. Each was finished, and then run again with a new argument. All exited 2, and two had by then written the first weights over the export.
In one, `fit` had a decorator. In the other it was a method, and an unrelated line had `getattr(np, name)`, as a script has that chooses its optimizer by name. `load_state` still gives the last weights.

A later independent test did the same with `tasks["fit"](job)`.

**Fix.** `sites.py` follows the loop and its functions as values, where it gave up before. `getattr` counts only on an object, class or module that may have such a function.
The watch no longer ends at a namesake's call, such as `model.train()`.

**Cost.** A restarted worker parses up to 4 MiB for 1, and traces up to a million events for 50,000. Neither was timed.

**What is left.** A loop that a library starts, as a thread or a base class does, and an export above a line that could lead to the loop.

**Tests.** `tests/interface/test_hidden_skips.py`, and `GUARDED` in `tests/worker/test_skip_watch.py`.

The same fix mends the case `skipped-loop-exports-first-weights-rest`.
