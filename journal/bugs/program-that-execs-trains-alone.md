# A script that replaced itself lost its job

**Found by.** An independent test of the fixes to the loop's end and the program's files. It was in
no release.

**How it showed.** A worker's script called `os.execv` to set a variable. With one worker it then
trained a stray job, and with two it exited 1.

**Cause.** The variable that names the link to the agent was removed before the program ran.

**Fix.** It stays until `join`. The worker also remembers it, for a program that clears its
variables.

**Test.** `test_a_script_that_replaces_itself_is_still_the_worker`, in
`tests/worker/test_as_launched.py`.

**Cost.** None. Such a script runs its files from the disk, as it did before.
