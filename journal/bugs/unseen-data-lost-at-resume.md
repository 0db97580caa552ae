# A resume loses data outside `state` that no search sees (fixed in part)

It is what the search for carried data leaves. `../outside-the-state.md` has that design.

**How it shows.** A program counts its passes in a `queue.SimpleQueue`, or in a file's offset, and changes the state at the tenth. Stopped at step 6
and resumed, it counts afresh, and exits 0 with another result.

**Cause.** The search samples the Python objects that the program's variables lead to. What C code or the kernel holds does not show there.

**Fixed in part.** The search now sees the four queues of `queue`, the iterators of dicts, sets, deques and texts, `repeat`, a reversed list, and the
iterators behind `map`, `filter`, `zip`, `enumerate` and those of `itertools`. A wrapper around the job's own loop is left to the rule for counters.
A queue counts only while the program has no other thread. Otherwise it may be the way to a writer, and chance decides what it holds.

**Cost.** A long job that carries one of these is now refused at a resume, as for a list.

**The attempt at files.** A sampler of `tell()`, for files that are not open for writing and for `StringIO`, was built and tried on seven programs:

| Program | Should be named | Was |
| --- | --- | --- |
| `readline()` in each pass | Yes | Yes |
| `next(file)`, after a header | Yes | No. That disables `tell()`, and the buffer moves once in 8 KiB |
| A log that is open for writing | No | No |
| A `seek` before each record | No | Yes |
| The offset is kept in `state` | No | Yes |
| `zipfile` reads members of the file | No | Yes |
| A `StringIO` that collects a log | No | Yes |

It would stop four correct programs to catch one of two wrong ones, so it was dropped. An offset does not show whether the next read depends on it.

**Files, after all.** Once found data was [saved](../saving-carried-data.md) and no longer refused, naming those four did no harm. A checkpoint now has
the place in each file that is being read, also behind `next`, gzip and `csv`, all of a `StringIO` or `BytesIO`, and each queue that no other thread has.

**What was left, and why no fix seemed possible.** What only C code, the kernel or an installed library holds: the state of `rand()`, the offset of a bare
descriptor, a cursor of SQLite, a `DataLoader`'s place.

| Way | Why it does not close the gap |
| --- | --- |
| A reader for each kind | One could be written for descriptors. But a C library's static memory has no type, so there is always another kind |
| Save the process's memory | It holds pointers, threads and sockets, fixes the rank, and rules out a resize or an edit |
| Refuse a program that may have such data | Every program that imports NumPy may |
| Test the checkpoint | `samestep check` exposed a descriptor's offset and `rand()` when they acted at once, and passed an offset that first acts at step 50. Until then, that program gives the bits of a correct one, so no test of fewer steps tells them apart |
| Replay from step 0 | It is exact, and is `--recover origin`. As a default it would cost each resume the whole run |

The last section has the present verdict.

**Tests.** `KEPT` in `tests/state/test_restored_data.py`. `test_data_that_c_code_holds_is_kept`, in `tests/interface/test_carried_data.py`, passes for a
queue and a file, and is a strict expected failure for a descriptor.

## An independent attempt to refute that

**Verdict: it was too wide, and stands for the rest.** Five kinds were lost at a resume on real processes, as in 0.4.0, though they could be seen.
A JAX array or key, a masked array's mask and the file behind `csv.reader(open(...))` are now restored. A `SeedSequence` that has spawned, and a closure
that has replaced a function, are now named as data that cannot be saved.

A library's iterator can be seen to move, by the whole numbers in it. That was built, and named a `DataLoader` behind `iter`, `cycle` and a generator, and
`heapq.merge`. But `activation_hooks`, in `tests/programs`, then failed: it is correct, and only prints a loader's batches. So it was dropped. Moving an unshuffled
loader forward could work, and was not built. A shuffled one drew its order in a pass that is not run again.

One case is worse than in 0.4.0. With `if not done: os.environ["K"] = "3"; done = True`, the flag is restored and its effect is not. 0.4.0 saw the flag, and replayed.
It has an expected failure in `tests/state/test_restored_data.py`, and so has a library's iterator.

## Flags, settings and libraries' iterators

Both of those are mended. `tests/state/test_library_data.py` has the cases.

**Settings.** Refusing a flag whose branch calls a library was weighed and not built: it would stop `if loss < best: best = loss; torch.save(...)`. So the effect is
saved with the flag, by `parts/process.py`. It has three sources:

| Source | Why so |
| --- | --- |
| Each `a.b.c = ...` in the program's running code and the functions in it, where `a.b` is a library's object or module that was there when the loop began | It needs no knowledge of the library. It covers `torch.backends.cudnn.benchmark` and `context.prec` alike |
| The environment variables that the program's own code sets | Those that a library sets often name a port or a folder of the dead process, so restoring all would do harm |
| A table of settings that a call changes: torch's, NumPy's errors, loggers' levels, the folder, `decimal` | A call's effect has no name in the program, so here only a list can do |

A checkpoint can be taken inside the step function, or after a `break`. A setting that is new at that moment may belong to a `with`, so it is named as unsaved.

**Iterators.** The first attempt only named a library's iterator, and so stopped `activation_hooks`. Now the whole numbers inside it are its place, and a restore
takes items until it has those numbers again. The same comparison refuses what cannot be moved: a loader that shuffled by a draw of an earlier pass has other
indices in its sampler. `activation_hooks` now also prints the unbroken run's numbers. A failed move first read the loader to its end, which would have left nothing for
`--recover lossy`, so it stops at the saved count of batches.

**The price.** A long job with a shuffled loader, or with one that a pass has begun again, is refused at a resume, even if it only prints those batches. Nothing shows what a batch is used for.
A move takes as long as reading those items did, and is given up after a minute.

**What is left.** State that a call leaves inside C code, the kernel or a library, and that is not in the table. No mechanism can see all of that, by the table above: `rand()` and a descriptor's offset
are the examples. Some of it could be seen and is not: what a library's method changes in its Python attributes, as `tokenizer.add_tokens` does, and an item that is assigned, as in `rcParams["k"] = v`. Comparing all of a
library's objects would name each progress bar and logger. Assignments in a module of the program's that is not running the loop are not followed either.

## A second independent attempt

**Verdict: refuted for what a library shows to Python, and much of that is mended. It stands only for memory that has no reader, such as that of `rand()`.**
The rest is costly and not impossible, so this stays a known issue.

On real processes, `tokenizer.add_tokens` behind a flag gave 12 for 15 after a resume. A replaced worker lacked the word too.

**Fix.** `parts/held.py` gives the search a root for each of these, if the running code names it. Each counts as read by the step function, since nothing shows what a library reads.

| What | Its parts |
| --- | --- |
| A library's object whose method is named, and that is all data when the loop begins | Its attributes, those of the objects in it, and a native `__getstate__` that gives bytes. A fast tokenizer's words are in Rust, so attributes alone would not have mended the README's own example |
| A dict of a library's module | Its items |
| A read-only descriptor that goes to `os.read`, `os.readv` or `os.lseek` | Its offset |

The objection was that each progress bar and logger would be named. They hold a lock, a stream or a `close`, and so are not all data.

Seventeen programs with real libraries were resumed in one process. None was refused, and fifteen saw what the unbroken run saw. Those that carried something were `rcParams`, scikit-learn's
scaler and SGD, a graph of NetworkX and a table of wandb. A table of Rich got its rows without their cells, so objects in small containers are now followed too. A `ConfigParser` is still lost, since it is not all data.

`add_special_tokens` was still lost, since it leaves an `AddedToken` in an attribute, and an object that comes to hold what cannot be saved begins afresh as a whole. Such a token is now saved, and a resume names any other such object in the log. Refusing it would stop a program that fits a forest anew in each pass.

**Cost.** Each search reads a native state. Six passes, each with a sample and a save, took 0.44 s of CPU with a tokenizer of 128,000 words, and about 0.05 s without. Those are single runs on a busy host.
A pass that changes such an object now costs each new worker a replay from a checkpoint.

| What is left | Could it be mended? |
| --- | --- |
| A C library's own memory | Not saved. `test_a_c_librarys_own_memory_survives_a_resume` gives 12 for 112, and is expected to fail |
| The same behind a flag, where 0.4.0 replayed or refused | It could be refused again, for each flag whose branch calls a library. That also stops `if first: writer.add_graph(...)`, which is correct, so it was not built. **This is still worse than in 0.4.0** |
| A library's globals that a function sets, as `jax.config.update` does, and a database's cursor | Yes, with a reader for each |
| An object that holds more than data, or comes to, and one whose methods only another function names | In part. Half of an object may be worse than none |
| A descriptor that is open for writing too | Yes, but a seek in a log that the new process has emptied would leave a hole. Its test is still expected to fail |

**Tests.** `tests/state/test_held_objects.py` and `tests/interface/test_data_in_libraries.py`.
