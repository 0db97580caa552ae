# A hung shared disk kept a new leader from leading

**Found by** an independent test of the bugs that the journal and the manual had listed.

**How it showed.** The `--checkpoint-dir` hung, and the leader was killed. Nothing committed for 40 s, and `status`
showed two live coordinators with nothing to wait for.

**Cause.** Each new leader listed the shared history before it led, in case that was ahead.

**Fix.** It can be ahead only at a start. If a member of the current view is connected, the leader waits one second
for the listing, then leads, and compares at its first save. Otherwise it waits, and `status` says for what.
The folder is touched only from threads that the process does not wait for when it exits.

**Test.** `test_every_process_can_be_replaced_while_the_shared_folder_hangs`, in `tests/coordinator/test_disk_errors.py`.

**Cost.** That second, while the disk hangs.
