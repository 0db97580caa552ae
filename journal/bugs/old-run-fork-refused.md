# A finished run of 0.3.0 cannot be forked at its end if any pass changed a mode (kept)

**Found by** an independent test of the fix of `fork-at-the-end-keeps-eval.md`.

**How it shows.** A run of 0.3.0 froze BatchNorm at step 3 and finished at 10. Its fork at 10 exits 2, and says to fork at 9.

**Cause.** That release did not record which pass changed a mode, so the last may have.

**Why it is kept.** Trusting the modes would let older runs' forks train in eval mode with no error. The fork could rerun the last
step to find out, which has not been tried. It needs the same program and replay as a fork one step earlier.
