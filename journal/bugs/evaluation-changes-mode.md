# An evaluation that changed a layer's mode gave another model after a resume

**Found by.** An independent test of evaluation.

**How it showed.** The function ended with `model.train()`, on a model that was in eval mode. After
a stop and a resume the job exited 0 with another digest.

**Cause.** The check that the function leaves the state alone does not cover modes. A replay gets
the stored sums, so the function does not run. Nor does it on a rank that gets no part.

**Fix.** Modes, and the settings that a layer's class lists, are put back after each part, as the
generators are after the call. Refusing the change was not built: it would stop the common program
that calls `eval()` in the function and `train()` after the call.

**Test.** `tests/pytorch/test_evaluation_modes.py`.

**Cost.** A program that relied on its function's `train()` to leave eval mode now stays in it. It
must make that call in the loop. Each part takes one look at every layer.
