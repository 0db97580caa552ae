# Emptied hosts waited for one that had lost its seat

**Found by** an independent test of moved seats.

**How it showed.** With the three seats' disks emptied, the job never went on from its shared folder.

**Cause.** Only a coordinator tells of a later set, and the one host that knew it ran none.

**Fix.** One of the first hosts that hears coordinators, none of which knows its set, runs a spare that tells them.

**Test.** `test_the_shared_folder_stands_in_for_all_the_seats_disks`, in `tests/faults/test_moved_seats.py`. It fails on 0.5.0.
