# A fork was refused for a digit in a label

**Found by** an independent test of the fixes to carried data. No release had it.

**How it showed.** The parent ran with `--epochs 2` and carried the text "epoch 2". A fork with `--epochs 4` exited 2.

**Cause.** `made_texts.py` took the argument for a source of the text.

**Fix.** An argument that is a whole number counts only after an option that names a run, such as `--seed` or `--run-id`. No whole number counts where it is a word of its own after a space.

**Cost.** [A cached path](cached-path-sends-fork-to-parents-folder.md) that differs from the fork's only in another whole number is restored, and the fork is refused only when it writes there.

**Test.** `tests/state/test_made_texts.py`.
