# A stranger's `run.json` chooses whom a command calls (open)

**Found** as a gap that [the rule for unsealed folders](../trusting-a-folder.md) leaves.

**How it shows.** `status --dir` on a copy of someone else's folder connects to the addresses that its `run.json` lists. It uses `SAMESTEP_SECRET`, or the file that the note names.
The secret is not sent, but whoever answers gets a proof against which to try guesses.

**Cause.** A note that says `launched` counts as that of a running job, since no lock spans machines. A copy is known by the note's `inode`, which its author can leave out.

**Fix.** None was built. A command could call only while a launcher holds the folder, or if this home has noted those addresses.
That would refuse `status` and `stop` from a new container on another host, and for each killed launch of an earlier release.

**Test.** An expected failure in `tests/open/test_strangers_folders.py`.
