# A new worker trained on an edited file

**Found by.** It was noted as a limit of a fix, and then reproduced on real processes.

**How it showed.** The program read a rate from a file before `join`. The file was edited, and the
worker killed. Its successor read the new rate, and the job exited 0 with 24 where 12 is right. That
held for a file with a zero byte, one over 1 MiB, and one opened from C.

**Cause.** `Files` digested only small text files, since `torch.save` writes from C, and a program's
own checkpoint would have passed for an edit. Python's audit hook does not see C's reads either.

**Fix.** Every file that Python opens counts. One over 64 MiB is known by its size and time, since
512 workers cannot each read a mapped corpus at every start. `torch.save` is heard as a write.

Names travel in every heartbeat, so only 100 small texts and 100 others have their own. The rest were
once ignored. Each is now compared with what the launch first read, and the ledger has one digest for them all,
which serves a spare and a resume. If the program writes one of them, that digest says nothing, and a spare that
had read none of them cannot see an edit of another.

The first form of that read every one of them whole, and an independent test found that a program which opens its
1,000 shards then read 4 GB in each worker (`every-input-read-whole`). Past the hundred, a file of over 4 KiB is known by its size and time. Another test
found that such a file was called edited on one host when the program wrote it on another (`own-note-past-100-called-edited`). Up to 100 that it writes are now reported by name.

**Test.** `test_a_replacement_that_reads_an_edited_file_of_any_kind_stops_the_job` in
`tests/worker/test_as_launched.py`, and `test_what_torch_saves_from_c_stops_nothing` in
`test_own_writes.py`. Four tests in the first file have `among_hundreds` in their names.

**Cost.** A start reads up to 200 files twice, and 4 KiB of each of the rest. A file that Python reads before `join`, and that
other C code or a tool rewrites in the loop, stops the job by name at its next new worker.

**What is left.** A file that is opened from C.
`test_a_new_worker_does_not_train_on_an_edited_file`, in `tests/open/test_gaps.py`, is an expected
failure.

**Ways to see C's reads.** None was built.

| Way | Why not |
| --- | --- |
| inotify | It does not say who read, so a log that someone follows would stop the job. A user gets 128 instances |
| fanotify | It says who read, but needs Linux 5.13, and Docker's default profile forbids it |
| The files that are open or mapped at `join` | A loader has closed its file by then |
| A preloaded library in front of `open` and `rename` | It would work, and is the next thing to try. It must also see every write from C, even that of a worker which is killed at once, or a program's own exports would stop its job |
