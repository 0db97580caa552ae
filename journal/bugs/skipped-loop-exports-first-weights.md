# A program that skips its loop wrote the first weights over its export (fixed in part)

**Found by** running scripts in the style of 0.4.0's manual against [the later restore](../restoring-when-the-loop-begins.md). No release has it.

**How it showed.** `if job.first_step < 12:` guards the loop, and the export follows. When the finished job was run again, or a worker was killed in the last pass, the
export had 0 for 12. The job then exited 2, but the file was gone.

**Cause.** The refusal of a program that never asks for a step comes at the program's end.

**Fix.** With no step left, a read of `job.first_step` or `job.restarted` [loads the last state](../first-and-last-state-in-join.md).

**What is left.** A program that skips a finished job's loop on a file or an argument alone still exports the first weights, and exits 2. That worked in 0.4.0, and is not impossible:
the decision names a way, which is not built.

A resumed program that skips its loop *while steps are left* runs on with the first state, and exits 2 at its end. Under 0.4.0 it had
half-trained weights, and could not end the job either. Take two programs that both begin with `if job.restarted: save(w)`. One then exits, and the other goes on to its loop.
The first should save the restored weights and the second the first ones, but up to the end of `save` they do the same. Only a run with the wrong state could tell them apart, and
each fault of every job would pay for that second start. Likewise, only the loop restores data from outside `state`, since its variables may not exist before.

**Tests.** `tests/interface/test_no_step_left.py`. Two are expected to fail.
