# `stop` asked for a secret as its launch ended

**Found by** the whole CI, for a launch. The test of that fix then showed the same for a pool.

**How it showed.** The command exited 2 with "the job needs a secret", though the job had stopped.

**Cause.** It saw that the folder was live, and then read a note that no longer named the secret's file. The first fix knew such a note by its count of entries, which a pool's machine leaves at 0.

**Fix.** It looks again whether the folder is live once it has read the note.

**Test.** `test_a_request_finds_a_launch_over_that_ends_as_it_looks`.

**Cost.** One more read of the note.
