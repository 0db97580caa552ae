# Committed steps got other bits if all machines were lost just after a resize

**Found by** independent tests of the core and of the operator's tools, each by itself.

**How it showed.** A job without `slots` was resized, and lost every machine within a second. New machines ran its
last steps again at the old size, with no error.

**Cause.** The new view reached the shared folder only with the next save, so the check of the world size compared
with the old one.

**Fix.** The first commit at another world size waits until the folder has the view, as the first commit of a
resume does. Jobs with `slots` or `--min-machines` do not wait, since their size may change anyway.

**Test.** `test_the_folder_knows_of_another_world_size_before_its_first_commit`, in
`tests/launcher/test_shared_folder.py`.

**Cost.** One save at each such resize. If the folder cannot be written then, the job exits 1 and loses nothing.
