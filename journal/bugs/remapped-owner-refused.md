# A user's own folder was refused on a mount that remaps owners

**Found by** a review of the check of owners. No release had it.

**How it showed.** NFS with `root_squash` gives root's files to `nobody`, and CIFS shows one owner for all. A job made its folder there, and then refused it as another user's.

**Cause.** `require_own` compared a file's owner with the process's id.

**Fix.** If the two differ, it makes a nameless file in that place, and accepts the owner that this file gets.

**Test.** `test_the_owner_that_a_mount_gives_this_users_files_counts_as_this_user`, which has the kernel give its new files to another id.

**Cost.** On such a mount, users who are mapped to one id cannot be told apart.
