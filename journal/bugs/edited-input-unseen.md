# A new worker trained on an edited file

**Found by.** It was noted as a limit of a fix, and then reproduced on real processes.

**How it showed.** The program read a rate from a file before `join`. The file was edited, and the
worker killed. Its successor read the new rate, and the job exited 0 with 24 where 12 is right. That
held for a file with a zero byte, one over 1 MiB, and one opened from C.

**Cause.** `Files` digested only small text files, since `torch.save` writes from C, and a program's
own checkpoint would have passed for an edit. Python's audit hook does not see C's reads either.

**Fix.** Every file that Python opens counts. One over 64 MiB is known by its size and time, since
512 workers cannot each read a mapped corpus at every start.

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

**Cost.** A start reads up to 200 files twice, and 4 KiB of each of the rest. A file that is read before `join`, and that
a tool rewrites in the loop, stops the job by name at its next new worker.

## Files that are opened from C

`np.fromfile` and `torch.load` open theirs from Python, and were covered. In 0.4.0 safetensors, tokenizers, `torch.jit.load`, pyarrow, h5py and sqlite3 were not.
The checks of a new worker still notice an edit that changes the steps which it repeats, or that makes its state differ from another rank's. With a
number from a safetensors file, three such jobs all exited 4, though without naming the file. The jobs that went wrong used the number only in a later pass, and had no other rank.

**Two attempts.** Both were built, and gave the files that they found to `Files` as inputs. Neither was kept then.

- *Strings:* at `join`, every argument, constant of the script and global variable that names a file which lies with the program.
- *Preload:* a library in front of libc's `open`, `openat`, `fopen` and `rename`, which logs the reads and writes of each worker.

Each ran eight jobs of one worker, which reads a number before `join` and is killed in step 4. In four, another process edits the file first, and the job should stop.
In the other four the program writes the file itself, and the job should finish.

| Library | 0.4.0, edited | Strings, edited | Strings, own export | Preload, edited | Preload, own export |
| --- | --- | --- | --- | --- | --- |
| safetensors 0.8 | 24 for 12 | Stops | **Stops** | Stops | **Stops** |
| pyarrow 27 | 24 for 12 | Stops | **Stops** | Stops | Right |
| h5py 3.16 | 24 for 12 | Stops | **Stops** | Stops | Right |
| sqlite3 | 24 for 12 | Stops | **Stops** | **24 for 12** | Right |

To find the reads is easy. What fails is to tell the program's own write from an edit. A string says nothing of who wrote. The preloaded library sees
safetensors fill a temporary file, but not how that file gets its name. SQLite opens a database for writing even to read it.
To stop a program that loads and saves its weights with safetensors would harm more users than the bug does.

**Other ways.** These were only reasoned about.

| Way | Why not |
| --- | --- |
| inotify | It does not say who read, so a log that someone follows would stop the job. A user gets 128 instances |
| fanotify | It says who read, but needs Linux 5.13, and Docker's default profile forbids it |
| The files that are open or mapped at `join` | A loader has closed its file by then, and it shows no writer |
| Wrapping each library's readers and writers | It leaves every other library open, and a writer that is missed stops a correct program |

**Fix.** The preloaded library, with an answer to each of its two failures. It is `system/_opens.c`, and only logs. `Files` decides.

| Problem | Answer |
| --- | --- |
| safetensors renames its temporary file by a bare system call | A new file is logged with its inode and its time of birth, which a rename keeps. A new worker looks its inputs up there. A live one does so at its next vote, which tells the other machines the name |
| The writer may be killed at once | C appends to the launch's log itself, as it opens the file |
| SQLite always opens for writing | Its database and its `-wal` count as read until the first `write` or `pwrite` |
| C's reads are digested only at `join`, and an edit may come first | The log has the file's time at the read. If that has changed, the worker records a digest that no later one has |
| Python's own opens pass through libc too | The audit hook tells C to pass over the thread's next one |
| `load_state` reads a ledger from C, and coordinators write it | A ledger is no input |
| Weights seldom lie with the program, where alone a library's reads counted | So does a file elsewhere, if the program or its arguments spell its path or its folder's. A small text there may be a credential, and does not |

The patch that heard `torch.save` is gone. Processes that the program starts do not get the library.

With safetensors, pyarrow, h5py, tokenizers, SQLite with and without a log, and bare libc, an edit now exits 2 and names the file, and the program's own export
stops nothing. With the inodes and the ledger's exception taken out, three of the tests of correct programs fail.

**Cost.** In three alternating runs, an `open` and `close` through ctypes took 2.1 to 2.3 µs in place of 1.3 to 1.8. A `write` took 0.3 µs either way.

**Not covered.** Code that opens files without libc, as Go's does. A file far from the program whose path is computed, just as when a Python library reads it.
Past 100,000 writes of different files, a worker's own go unheard, so one of them to an input stops the job by name.

**Test.** `tests/worker/test_native_inputs.py`. Its first six tests of an edit failed on 0.4.0. h5py and tokenizers were run once, through the same tests.
