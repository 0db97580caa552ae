# While the shared disk hung, no agent or coordinator could start

**Found by** an independent test of suspected bugs in storage and the guards.

**How it showed.** The `--checkpoint-dir` hung, and an agent or two followers were killed. None came back, and steps
stopped, although a live rank had the state.

**Cause.** Three places touched the folder before the process was heard: the parser of the option, the
coordinator's lock, and the agent's first listing.

**Fix.** The option is parsed without a look at the disk. The lock and the listing are on threads. An agent waits one
second for its listing, and otherwise joins without it and says so, so that a recovery does not take it for empty.

**Test.** `test_every_process_can_be_replaced_while_the_shared_folder_hangs`, in `tests/coordinator/test_disk_errors.py`.

**Cost.** That second, while the disk hangs.
