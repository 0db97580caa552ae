# The stored source was written for all to read in a copied folder

**Found by** an independent test of the operator's tools.

**How it showed.** After a copy that dropped the modes, a resume stored a script of mode 600 with mode 644. 0.5.0 did so too.

**Cause.** Only the folder `programs` was private, and only if the job had made it.

**Fix.** Each file is made private too.

**Test.** `test_the_stored_source_is_private_in_a_folder_that_has_lost_its_modes`, in `tests/launcher/test_private_files.py`.

**Cost.** None. The files that the copy itself opened stay as they are.
