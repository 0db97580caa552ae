# A change that only the lost rank had just made (a limit)

**What remains is a limit of the contract, and is not fixed.** The program breaks rule 1, and no survivor can know. Only a replay at every fault would close it. [The manual](../../docs/determinism.md#breaches-that-no-check-sees) states it, and its test stays.

**How it showed.** One rank alone changes a variable that its step function reads, and its worker is killed before the next search. The new worker
computed without the change. With `state=None`, any rank's change could be missed.

**Cause.** [The donor's search](step-function-reads-carried-data.md) sees only the donor's data, and the lost rank's came seldom.

**Fix.** [Each pass is watched](../watching-the-pass.md), and the next commit has the finding. A job with `state=None` goes back like any other.

**What is left, and why.** The worker dies after the first such change, and before the next step is committed. Take two programs, of which one makes that change and one does not.
If the worker dies within that pass, every other process has seen the same bytes from both. So whatever the job does for the first, it does for every program: it must run the pass again,
which needs the state before it, and so a checkpoint. That is `--recover origin`, or a replay at every fault. Such a step function depends on the rank, which the third rule forbids.

**Data that the step function does not read** has the same gap, and a longer one. [Keepers](../keepers.md) close it where the donor has made the change too, or a check of the state has come between.
That is the next step for a small state, and at most 64 for a large one. A change deeper than a variable's first 64 items or attributes, or inside a tensor or a large array, waits for the next search or checkpoint.
So does the news that ranks have begun to differ in data that they all had, which matters only to a shrink. Keepers do not narrow the first case, which no survivor can see.

**Tests.** `tests/interface/test_data_that_is_read.py`.

## An independent attempt to refute that

**Verdict: the gap was wider than stated, and reached a correct program. That part is mended. The rest is costly to close and not impossible, so it stays a known issue.**

Each job had four workers on real processes. The change came in pass 68, and rank 1 was killed.

| Who changes what | Killed | Right | Before | Now |
| --- | --- | --- | --- | --- |
| Rank 1, a number | In that pass | 101.75 | 101.5 | Still open |
| The same | In the next step's function | 101.75 | 101.5 | Still open |
| The same | In the next pass | 101.75 | 101.75 | |
| The same, with `--recover origin` | In that pass | 101.75 | 101.75 | |
| **Every rank, one item of a list or an array of 100,000** | Three steps later | 120 | **115, with exit 0** | 120 |
| Rank 1, that item | Three steps later | 105 | 100 | Still open |

The fifth program breaks no rule. The watch reads 256 items, and the donor's search only sampled, so neither saw the change.

**Fix.** The donor compares in full all that its step function reaches. That costs each copy of the state one reading of that data, as a checkpoint does.

**What stands.** No process can learn of a change from a worker that dies in the pass that made it. But the job need not replay every program for that. It could go back only if the loop's code
has an assignment to something that the step function reads. That was not built: it misses `rows.append(x)`, and a correct program that switches at step 100,000 would pay a replay for each fault before then.
The last row would need all such data to be read on each side of every pass.

**Tests.** The two with a table, in `tests/interface/test_data_in_libraries.py`.

## Foresight

The three open rows above are mended: [a rank whose code may make such a change counts as a keeper from the start](../foresight.md).

**What is left** is a first change that the source does not show. Only a replay at every fault would close all of these:

- A library makes it, as `np.put(seen, ...)` does, or it goes to a library's object.
- Code makes it that the loop does not name, such as a Trainer's callback or a hook, or that it reaches by `getattr`, `super()` or a bound `append`.
- The test depends on the rank in a way that the source does not spell: by a host's name, a file or a clock.
- It lies behind an option that is off as the loop begins, and that a library turns on, as `parse_args(line, args)` does. So it is with `args.__init__` and `globals()`. 27 other ways to turn on or test an option were tried, and all were foreseen.

`tests/open/test_late_data.py` has the first, and `tests/state/test_foresight.py` the last. Both are expected to fail. The others are known from the code alone.

Three more forms are now foreseen: NumPy's functions that write into their first argument, such as `np.put`, any `out=`, and a test of the host's name. Each is in `tests/state/test_foresight.py`.
No list has every such call. The expected failure now uses `np.add(seen, n, seen)`, which only NumPy's own code tells from a call that reads.
