# A job could not leave a shared folder that it may not list

**Found by** an independent test of saved state.

**How it showed.** The resume exited 2 with the usage of a hidden option.

**Cause.** The command line's parser checked that the path was readable, so the code that passes such a folder over was never reached.

**Fix.** That option has no such check.

**Test.** `test_a_folder_that_cannot_be_listed_is_passed_over`.

**Cost.** None.
