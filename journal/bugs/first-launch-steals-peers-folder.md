# At a first launch in a shared `--dir`, a host took its neighbour's new folder

**Found by** an independent test of the fix of `readdressed-hosts-roll-back`.

**How it showed.** One host exited 1, and the others waited for it. The window was one sync long.

**Cause.** That fix took any folder whose host was not in the list, and a half-made folder names no host.

**Fix.** The rule of `swapped-disks-restart-job` takes only folders that name a host and hold a job.

**Test.** `test_a_first_launch_leaves_a_neighbours_new_folder_alone`, in `tests/launcher/test_histories.py`. It was
written after the fix, and that independent test had shown the failure.

**Cost.** None.
