# After one refused start, a copy overwrote its original's shared folder

**Found by** an independent test of the operator's tools.

**How it showed.** A run and its shared folder were copied, and the original was renamed. The copy's first start,
with its own `--checkpoint-dir`, was refused for a wrong seed. The next, without that option, pruned the original's
last checkpoint and its "best".

**Cause.** It came with the fix of `refused-resume-moves-shared-folder`. A refusal put the former folder back, but
noted it as this folder's own. And the sign of a copy was the inode beside the coordinators' addresses, which any
start replaces, even one that never has a leader.

**Fix.** The note keeps a second inode, that of the folder for which the shared one was noted. Only `remember` sets
it, and a refusal puts back the path, the place and that inode together. So the copy is asked for its
`--checkpoint-dir` again.

**Test.** `test_a_copy_whose_first_start_was_refused_keeps_out_of_the_originals_folder` and the test after it, in
`tests/launcher/test_shared_folder.py`.

**Cost.** One more field in `run.json`. A host without a coordinator is now also asked, if its folder was copied to
another path without the shared one.
