# While the shared folder hung, a restarted `launch` never came back

**Found by** an independent test of the core under faults.

**How it showed.** A host was launched again while its `--checkpoint-dir` hung. It printed nothing, and the job
waited for that machine although live ranks had the state. It is what `restart-hangs-on-shared-disk.md` had left.

**Cause.** The launcher checked the folder's owner and compared its history with the local ledgers, with no time
limit, before it started anything.

**Fix.** It first lists the folder on a thread. After 10 s of silence it says so and starts without those checks,
which the coordinators repeat before they write. A host whose ledgers were last used with other coordinators still
waits, since the shared history decides what becomes of them.

**Test.** `test_a_host_is_launched_again_while_the_shared_folder_hangs` in `tests/coordinator/test_disk_errors.py`.

**Cost.** Those 10 s, and one more listing at each start.

**What failed.** The first version probed with `lstat` alone, which the test's hung disk answers, as a cache of
attributes would.
