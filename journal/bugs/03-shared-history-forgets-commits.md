# The shared history lacked every commit since the last checkpoint

**Found by** an independent test of the bugs that the journal and the manual had listed.

**How it showed.** 21 steps were confirmed, and the job was killed 12 s later. Resumed from the shared
folder with 3 workers for 2, it ran those steps again with other bits, and exited 0.

**Cause.** The copy was extended only at a checkpoint or a halt.

**Fix.** It is extended every second. The last second cannot be had without a shared write in each commit,
so a take-up of a history that ends in no halt appends a `TakeUp`. Until the next commit or stop, a job
without `slots` then exits 2 at another world size, unless it has `--min-machines`. That is an entry and
not a flag in memory, because the same command, given twice, would otherwise get through.

The steps of that second are run again, and that is the contract: a commit is promised to be on a majority of coordinators, and all of
those are lost here. `test_steps_that_only_lost_machines_had_are_run_again_with_the_same_bits` pins it.

A reader used to start again whenever a file had been merged away. With a merge every second it would never
have finished a long history, so it now goes on from where it is.

**Test.** `test_a_killed_jobs_commits_are_taken_up_at_its_world_size` in
`tests/launcher/test_shared_folder.py`, and `test_a_reader_keeps_up_with_a_leader_that_merges_the_last_files`.

**Cost.** Two listings, a small write and usually a deletion in the folder each second, off the commit's path.
