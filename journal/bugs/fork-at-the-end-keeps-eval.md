# A fork at a finished job's end trained in the modes that the last pass left

**Found by** a review of what the fix of `38-extended-job-left-in-eval.md` had left.

**How it showed.** The last pass of 4 called `model.eval()`. A fork at step 4, run to 8, did all its steps in eval mode and exited 0.
A fork at step 3, and the same job extended in place, trained as they should.

**Cause.** The fork begins from the final checkpoint, which holds the modes as the last pass left them. An extension
replays that pass, which is no longer the last. A fork never runs its parent's steps, since its program may differ.

**Fix.** The fork stops by name, since the right modes cannot be known. `if step.number == steps - 1` and `if step.number == 3`
leave the same ledger and checkpoint at 4 steps, and only the second should stay in eval mode. So a state check says whether
the pass before it kept the modes, and a fork at an end where it did not is marked. The leader commits that fork's first step only
if the body sets modes itself. Otherwise it exits 2, and says to fork one step earlier, which gives the right model for both programs.

**Test.** The three tests of forks in `tests/pytorch/test_evaluation_modes.py`. They replace the expected failure, which asked
for train mode, and so for a guess.

**Cost.** A byte in each state check. A 0.3.0 ledger does not say when a mode changed, so its fork at the very end is stopped if the
loop ever left a layer in another mode.

**Other ways.** Taking the modes from before the last pass would silently undo a freeze that falls on the last step. Refusing in
`samestep fork` would stop the many programs whose loss function calls `model.train()`, for which the modes do not matter.
