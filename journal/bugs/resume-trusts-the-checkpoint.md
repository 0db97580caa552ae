# A resume lets someone else's checkpoint choose a function that the script calls (open)

**Found by** the work on [`--trust`](../trusting-a-folder.md).

**How it shows.** One user's loop sets `report = partial(os.mknod, "ran")`. Another resumes that folder with a script that has a harmless `report`, and calls it. The file appears.

**Cause.** Checkpoints hold the variables that a loop carries outside `state`, and those may name any function of a loaded module. A checkpoint does not show whose loop set them.

**Why it is open.** `replay` and `fork` ask for a note in the user's home. A resume cannot, since the same command must go on unattended on a new machine or in a new container. `load_state` and `export` restore no such data.

**Test.** `test_a_resume_with_my_script_calls_nothing_of_theirs` is the expected failure.
