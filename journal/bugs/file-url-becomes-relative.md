# `--checkpoint-dir file:///x` wrote to `x` in the working folder

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** The shared folder was not where it was named, and so was not shared.

**Cause.** `Path` makes one slash of the three, and `locate` gave two back, as a store's URL has.

**Fix.** `locate` takes `file:/x` for the path `/x`, which also gets a folder's atomic writes and locks.

**Test.** `test_a_file_url_names_the_folder_itself`, in `tests/launcher/test_kept_files.py`.

**Cost.** A job that was hit must have its folder moved.
