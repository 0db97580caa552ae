# What a program keeps outside its state

## The problem

A restarted worker gets `state` and nothing else. Two detectors tried to tell whether that matters.
One read the source of the `for` loop, and the [guard](one-rule-guard.md) watched objects with a
`state_dict`, with seven exemptions. Both guessed at what a program means, and both were wrong in
both directions.

| Program | What happened |
| --- | --- |
| A count of labels, which has the shape of a bias | Stopped as a copy of the model, with no way to opt out |
| A variable that holds a thread | A resume replayed from step 0, once for 641 s |
| Best weights in a variable that the loop is the first to set | A resume exported another model, unremarked |
| A list of losses that sets the rate through `for group in ...` | The same |
| An average of the weights whose class has a `reset` | Taken for a metric. A kill gave 0.37 for 0.84 |
| A scheduler, after `gc.freeze()` | Unseen |

Whether a variable matters cannot be decided. Whether it is *carried* nearly can.

## The guard keeps one rule

An object with a `state_dict` that changes is in the state or is marked. Every exemption by name,
method or equal value is gone, and so are the two early stops (a scheduler that had not yet stepped,
and an optimizer that was first seen with state, which a probe fitted within one pass also is). One
of the 16 older programs in `tests/programs` needed the mark: plain SGD whose rate follows the step.
The message now names all the objects at once, since a probe has three.

It finds the objects by following references from the running frames, and no longer asks the
collector. Unfreezing for a moment would also have worked, but freezing again then freezes the
program's garbage for good. Following references does not grow with the heap either.

| `experiments/outside_costs.py`, CPU time, 32 cores under a load of 40 | The check at 1f57569 | The check now | A look for carried data |
| --- | --- | --- | --- |
| One array | 2.4 ms | 0.9 ms | 0.2 ms |
| GPT-2 of 164 modules, with AdamW | 273 ms | 62 ms | 23 ms |
| The same, beside a list of 2 million records | 1,067 ms | 53 ms | 31 ms |

That script freezes nothing. In a worker torch's own objects are frozen, so the old check was cheaper
there than this shows. The check runs before every snapshot, while the job waits.

## Naming what is carried

A look samples every scope that the program's own code can reach, and compares it with the first
look. The hard part is the temporaries: `loss`, `x` and `lr` have also changed. Three ways to leave
them out were weighed on the programs above, and only the last was built.

| Way | Why not |
| --- | --- |
| Name everything that has changed | Nearly every program would be warned at, and would replay |
| Watch only what existed before the loop, or what survives a pass unchanged | It misses `mean = x if first else 0.9 * mean + x`, and names a value that is computed and printed every fifth step |
| Leave out a variable that is sure to be set before it is next read | Chosen |

That is the compiler's notion of a live variable. It is 40 lines over `dis`, starts at the
instruction where each frame waits, and so needs to find no loop: `while` with `next`, `groupby` and
the program's own generators all work. It errs only towards naming. In the 43 programs it did so
once, for a variable that an inner `for _ in range(3)` sets, since any loop may run no times.

What went wrong on the way:

- Before Python 3.13, `frame.f_locals` fills a dict that the frame keeps. That would keep alive a
  file that the program closes by dropping it, so the dict is cleared again. It is also the very dict
  that `config = locals()` holds, so such a frame is not read at all, and the guard falls back on the
  collector's list. Under `sys.setprofile` the interpreter refills the dict once, which delayed a
  close by a step. That is why the tests count calls with `cProfile`.
- The fallback's list contained the search's own variables. That cycle kept an array alive, which
  changed a snapshot's record, and a test of restores caught it.
- `isinstance` asks a proxy for `__class__`, and `hasattr` calls `__getattr__`. Only types are asked.
- An array over a closed `mmap` crashes whoever reads it, so only memory that NumPy or torch owns is
  read. For any other tensor, its address and torch's count of changes stand in.
- Libraries' dataclasses first counted as data. Both programs from transformers were then warned at,
  because the library fills in fields of its configuration.
- Looks were first rationed by time, at 0.5%. Ranks then look in different steps, and a job of
  hundreds waits for one of them in most steps. They now look four times for each doubling of the
  count, which is about 60 times in 120,000 steps, and at every checkpoint.

The count inside `enumerate(loop)` is in no variable. One scan of the collector's list, when the
loop begins, finds an `enumerate`, `zip` or `islice` that holds a running generator.

## Equal states that looked different

- **A reference that only rank 0 keeps.** A snapshot records whether anything still refers to an
  array's first memory, so the machines wrote different files. Letting rank 0 say which arrays are
  followed mends `first = state["w"]`, but not `previous = state["w"]` in every pass: any fact about
  variables can differ by rank. The votes already compare the states, so the leader now takes the
  file that most writers made. The cost is fewer copies of such a checkpoint.
  That reasoning was wrong, as a review showed with two programs that then exited 0 or 75 with a
  drifted checkpoint. Votes leave out layers' settings, and the checkpoint before a stop may fall on a
  step at which a large state is not compared. The halt is back. Writers now compare a digest of
  everything in the file but the record of the arrays' memory. That too was replaced: see
  [drift.md](drift.md#a-checkpoint-with-one-writer).
- **A look-up in `optimizer.state`.** It leaves an empty entry, and later another order. Sorting the
  entries would change the digest of every stored job that thaws a layer. So new entries are put in
  the order in which torch's optimizers make them, and empty ones are left out.
  But 1f57569 digested them. Keeping them once a restored snapshot had any was not enough: a run of
  that release, resumed under `--recover origin`, exited 4 at step 2, since the snapshot of step 0
  has none yet. A mark in new snapshots would change the digest of step 0, which the ledger holds.
  Keeping them for the whole of an old job would stop one again that a single rank's look-up had
  stopped. So each recorded state says whether it is *tidy*, and workers leave entries out from the
  step after the last one that is not. The mark must also be false for a state that the new code
  records before that step, or a replay of a cut ledger would begin too soon.
- **A weight in a mapped file.** A restore now compares before it writes. That also leaves the pages
  of a private mapping shared, and a writable file untouched.

## 43 ordinary programs

`tests/programs` has 23 with NumPy and 20 with torch, of which 27 are new. Each runs as two plain
processes and as a job of two workers. Their printed lines, files, results and counts of calls of
every function must agree, apart from the last digits of sums and calls of `state_dict`. Then it is
killed at step 6, stopped at step 11 and resumed, and must end in the same bits.

| Two workers | At 1f57569 | Now |
| --- | --- | --- |
| The same as the twin without faults | 1, which has no state | 43 |
| Changed, since the self-test restarted a worker | 38 | 0 |
| Stopped | 4 | 0 |
| The same bits through the kill and the resume | Not run | 43 |
| Need `samestep_scratch` | | 2 |
| Have data named | | 18 |

The four were a cache of features and a count of labels, both taken for the model, a float8 buffer,
and a look-up in an optimizer's state. Of the 18, 14 carry a history, a timer, a cache or a count.
Three keep a last activation or a derived weight on a layer, and one is the `range(3)` above.

Sixteen further programs were then aimed at the naming. Five more places came to be looked at: an
attribute put on an optimizer or on a parameter, a `BytesIO` or `array.array`, `itertools.cycle`, and
an array's iterator. One false name was found: the dicts given to an optimizer are its own groups.
These stay unnamed: the contents of a queue, a `.grad` that adds up outside the model, and writes
through `.data` to a tensor on NumPy's memory. Quantized, complex32 and float4 tensors in the state
are still refused by name. We tried each under 1f57569, which refuses them too.
