# A resume lets someone else's checkpoint choose a function that the script calls (fixed)

**Found by** the work on [`--trust`](../trusting-a-folder.md).

**How it shows.** One user's loop sets `report = partial(os.mknod, "ran")`. Another resumes that folder with a script that has a harmless `report`, and calls it. The file appears.

**Cause.** Checkpoints hold the variables that a loop carries outside `state`, and those may name any function of a loaded module. A checkpoint did not show whose loop set them.

**Fix.** Carried data bears [a seal](../trusting-a-folder.md#a-resume). Without one of the user's own, only harmless data is restored, and the rest is refused by name.

**Tests.** `test_a_resume_with_my_script_calls_nothing_of_theirs` was the expected failure. `test_their_data_goes_only_where_my_loop_writes` has texts, attributes and the environment.
