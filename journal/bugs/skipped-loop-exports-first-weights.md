# A program that skips its loop wrote the first weights over its export (fixed in part)

**Found by** running scripts in the style of 0.4.0's manual against [the later restore](../restoring-when-the-loop-begins.md). No release has it.

**How it showed.** `if job.first_step < 12:` guards the loop, and the export follows. When the finished job was run again, or a worker was killed in the last pass, the
export had 0 for 12. The job then exited 2, but the file was gone.

**Cause.** The refusal of a program that never asks for a step comes at the program's end.

**Fix.** A worker that begins with no step left ends at its first read of `job.first_step`, if the source compares that value, subtracts it or begins a `range` with it. The job goes back, and the
next worker has a step to run. Going back at every such read needs no source, but would cost each progress bar a replay of a finished job. Restoring at that read would give the code before the loop the last state.

**Limit.** A program that skips its loop on another ground, such as `job.restarted`, is still refused only at its end.

**Tests.** `tests/interface/test_no_step_left.py`.
