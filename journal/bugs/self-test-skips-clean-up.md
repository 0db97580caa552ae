# The worker that a self-test restarts wrote no ending

**Found by** listing what the fix of [`self-test-runs-cleanup-mid-job`](self-test-runs-cleanup-mid-job.md) had left.

**How it shows.** Each process writes `[` to a file of its own, and an exit handler writes `]`. After a stop and a resume with no fault, one file lacks its `]`.

**Cause.** That worker closed its files, but ran no `finally` block or exit handler.

**An attempt that failed.** It once ran them. One removed the data that the other ranks were reading, and the job exited 1.

**Fix.** The self-test stands back if its rank has any file open for writing. So nothing needs closing, and the code that closed files and archives in their order is deleted.
Descriptors alone would have missed two things that the closing had covered: a buffered pipe to a child that writes the file, and an upload that has no descriptor. So the living streams count too.
Counting every pipe was not tried, since `multiprocessing` keeps some in many programs.

**Cost.** A program with a log file on every rank has [no self-test](resume-without-a-self-test.md). The restarted worker still runs no exit handler, so one that opens a file only then writes nothing for it, as after a kill.

**Test.** `test_each_worker_of_a_resume_with_no_fault_ends_its_file`, in `tests/interface/test_self_test_with_data.py`.
