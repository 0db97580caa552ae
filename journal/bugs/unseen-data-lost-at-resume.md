# A resume loses data outside `state` that no search sees (a limit)

**What remains is a limit of the contract, and is not fixed.** The program breaks rule 1, with data that has no reader. [The manual](../../docs/determinism.md#breaches-that-no-check-sees) states it, and its test stays.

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

## What the source shows

**Verdict: the flag, the cursor, the descriptor and the object that outgrows a checkpoint are now data that cannot be saved.** A short job replays, and a long one is refused by name.
A `ConfigParser` is restored. What a call leaves with no carried data in front of it is still lost.

**The flag.** `outside/effects/` reads the program's source. It follows each changed name through assignments, arguments and results to the conditions that it sways, and from
those through the program's functions to the calls of libraries. A loop of epochs counts as a condition. Each call is unsaved unless `libraries.py` knows it as output or arithmetic.

| Way | Verdict |
| --- | --- |
| Refuse each flag, as 0.4.0 did | It stops `if loss < best: best = loss; torch.save(...)` |
| See whether the branch wrote to a file | Not built. A branch may print and also switch, and so may one call. TensorBoard and wandb write from another thread. And Python 3.11 can watch calls only with the one profile hook, which slows each pass |
| Leave the flag unrestored | Not built. The call would then come at another step, and `srand` would begin its stream again |
| Read the source, with a list of harmless packages | Chosen. A package that the list lacks costs a refusal, and the user can mark a function |

The usual remedy, to move the data into `state`, would here turn a refusal into a wrong result. So these messages have their own.

**Places.** A cursor shows nothing of its place, so there is no reader. One rule covers it, an `mmap`, and a file or descriptor that is written too: a pass reads from it, and is not
sure to have made it or set its place before. The numbers in SQLite's cursor had been taken for its place, so a cursor that only inserted was refused. That is mended too.

**Objects.** One that comes to hold a lock or a closure is unsaved. One that a pass makes anew is not. Its test showed that a new object at the first one's address was taken for it, so there is now a weak reference.
A forest that is fitted again in place is refused, since `warm_start` or a generator would carry something. A `ConfigParser` was "more than data" only by its partials and bound methods.
JAX's settings are compared and not restored, since arrays that depend on them are decoded first.

**Wrong guesses.**

- The first version read each loaded file that counts as the program's own. Under pytest that is every test, and names from other files failed about 200 tests, by their order. It now follows imports and values.
- A dataclass's generated `__init__` was taken for a library's, which named `benchmarks/worker.py`.
- An independent trial found eleven kinds of correct call refused, such as `uuid.uuid4` and `click.echo`, and four wrong programs let through: an item of a `DataFrame`, a database in memory, `warnings.simplefilter` and `__enter__`. The lists were changed for each.
- A run over 297 files of libraries and of this project met an endless recursion on `object.__new__` in six.

**Cost.** Indexing 70,000 lines took 11 s of CPU, in a single run on a busy host. A worker pays that once, for a program with carried data or a word such as `fetch`. A script of a few hundred lines does not notice it.

| What is left | Why |
| --- | --- |
| A C library's memory, with no carried data in front of the call | Impossible to see, by the tables above. It is a limit in the manual, and `test_a_c_librarys_own_memory_survives_a_resume_with_no_flag` is expected to fail |
| A library's Python globals, or an object that is more than data, changed in each pass, or behind `step.number` or a flag in `state` | Only costly, so it stays a known issue, as in 0.4.0. The same rule would refuse each unknown call of every pass |
| A flag whose call is [wrongly taken for harmless](guarded-call-taken-for-harmless.md) | The source is read by names. It misses a setting of a listed package whose result is used and whose name is no setter's, a method such as `update` on an object of unknown origin, and a call that only a `break` skips. 0.4.0 stopped those |
| A correct program that is refused | An unlisted library behind a counter, unless [it only gets output](output-taken-for-a-lost-effect.md), or two attributes with one name |

**Tests.** `tests/state/test_lost_effects.py`, and on real processes `tests/interface/test_data_in_libraries.py`.

## A library's plain functions

`library_code.py` reads the source of an unlisted library's function that the running code names. If a call can leave nothing but plain values in its module's globals, those are carried data.
An object that is only called is searched too, if its `__call__` adds to it. `tests/state/test_library_code.py` has the cases.

The globals of any other function stay unseen. One may be a flag that says a call into C has been made, and restoring it alone would skip that call. The expected failure with `calendar` stands.
