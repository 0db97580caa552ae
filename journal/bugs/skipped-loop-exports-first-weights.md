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

**Verdict: the argument stands for an export above the choice. It does not cover a plain guard that the reader gives up on, so that is a known issue.**

Six programs had `if not os.path.exists(export): fit(job)`, with the export below. Each was finished, and then run again with a new argument. All exited 2, and two had by then written the first weights over the export.
In one, `fit` had a decorator. In the other it was a method, and an unrelated line had `getattr(np, name)`, as a script has that chooses its optimizer by name. `load_state` still gives the last weights.

Both show their choice in the source. That `getattr` has run before `join`, on a library's module, so it cannot lead to the loop. Counting only those that can still run was not tried.
`tests/open/test_hidden_skips.py` has the second program as an expected failure, beside one without that line.
