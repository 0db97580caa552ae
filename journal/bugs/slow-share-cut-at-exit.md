# A slow shared folder was taken for hung, and left without the last checkpoint

**Found by** an independent test of the fixes for exits and waits. No release had it.

**How it showed.** A finished job was run again with a first `--checkpoint-dir` on a disk of 4 MB/s. It exited 0, and the folder had two of six checkpoints.

**Cause.** The fix of `hung-disk-keeps-agent` gave all the disk's work at exit two deadlines, whether or not bytes moved, and the exit code ignored the cut.

**Fix.** The time starts anew whenever the disk's thread has read or written a byte. An upload shows none, so it gets a second more for each 100 kB.
The newest checkpoint goes first, and if a copy is cut, the agent and its launcher exit 1.

**Test.** `test_a_slow_shared_folder_gets_every_earlier_checkpoint` and the one after it, in `tests/launcher/test_farewells.py`.

**Cost.** None.
