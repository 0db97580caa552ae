# Beside a donor, one rank's first change was lost though it had voted since

**Found by** an independent test of [donors](../donors.md). No release had it.

**How it showed.** Each script had a counter that all ranks carry. At step 150, rank 2 alone changed something else, as in `stats["skipped"] += bad`, and it was killed two votes later. The job exited 0 without the change.
Eight kinds of change were tried, each with a small state and a large one, and 14 of the 16 were lost. Release 0.6.0 kept all seven that it was given, since the counter made it replay.

**Causes.**

- A vote digests only the parts that a search has named. The glance that calls for a search runs only at a check of the state, reads one level, and tells once for each variable. So `stats["steps"] += 1` had used up the warning for `stats["skipped"]`.
- A `print` on one rank was taken to change no data. But `print(n, file=buffer)` and `print(*iterator)` do.

**The first fix** compared just the unnamed parts that the loop's source writes to. It kept all 16, for 0.03 to 0.3 ms a vote, and it was a guess.
With the change made by `np.add(seen, bad, seen)`, by a handler of `logging` or by a callback that a library calls, the job still exited 0 without it. Release 0.6.0 kept all three.

| Option | Outcome |
| --- | --- |
| Read more of the source | Not built. No reading shows what a library's function writes to |
| A deeper glance | Not built. Any bound on its depth or breadth would lose a value |
| Every rank is a keeper if its loop calls a library | Not built. Every loop does |
| Search at each vote | 34 to 39 ms beside a small Llama, whose step takes 140 to 250 ms on a busy host |
| After a search, note the address of each part that it found unchanged, and compare those | 2.4 to 4.2 ms, with Python code for each object |
| The same, with all objects' attributes read in one batch, no loggers' levels, and no path followed | Chosen. 1.3 to 2.5 ms, mostly for cold caches. Each of these gains was not timed by itself |

`worker/first_changes.py` does that, with the readers of `worker/quick_readers.py`. It reads no source. Arrays and large containers are digested in full.
Whatever looks different calls for a search, so a wrong alarm costs only time. Such searches may take 1% of the steps' time, and the watch itself 2%. Beyond that the rank is a keeper.
With 1% for the digests and the watch together, the Llama's ranks went in and out of being keepers.

It must keep nothing alive. A first version did, through a nested function that calls itself, and `ndarray.resize` then raised.
And a call with a `*` argument, or with a `file` that is not the terminal, again makes its rank a keeper. Other calls of `print`, `open`, `os.kill` and the like still do not.

**The price.** A script with a counter and much unchanged data in memory replays at a loss without notice, as in 0.6.0. Nothing but reading that data shows that it is unchanged.
A Trainer with a counting callback and 1,000 rows in a list of dicts took 19 to 34 ms a vote, and replayed. Once the addresses were compared as one array it did not, in one run on busy cores. One that carries nothing pays for no watch.

**Left.** The watch was run beside a full search in 13,700 passes of the programs in `tests/state`, and missed nine changes.
Eight were of data that the state let go of. That happens on all ranks, so the donor's own search names it, and the job goes back.
The ninth was a hook on a bare tensor of the state, which would make one rank's gradients its own, against the third rule.
What no search sees, as in a C library, is lost at a resume too.

**Tests.** All eleven cases of `test_so_does_a_first_change_to_data_that_no_search_has_named`, of which the last four failed with the first fix. `tests/worker/test_watch_for_first_changes.py` has 26 kinds of change.
