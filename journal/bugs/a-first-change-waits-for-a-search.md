# Beside a donor, one rank's first change was lost though it had voted since

**Found by** an independent test of [donors](../donors.md). No release had it.

**How it showed.** Each script had a counter that all ranks carry. At step 150, rank 2 alone changed something else, as in `stats["skipped"] += bad`, and it was killed two votes later. The job exited 0 without the change.
Eight kinds of change were tried, each with a small state and a large one, and 14 of the 16 were lost. Release 0.6.0 kept all seven that it was given, since the counter made it replay.

**Causes.**

- A vote digests only the parts that a search has named. The glance that calls for a search runs only at a check of the state, reads one level, and tells once for each variable. So `stats["steps"] += 1` had used up the warning for `stats["skipped"]`.
- A `print` on one rank was taken to change no data. But `print(n, file=buffer)` and `print(*iterator)` do.

| Option | Outcome |
| --- | --- |
| Search at each vote | Not built. Beside a list of 100,000 items, a step with a search took about 80 ms on a busy host, and others 20 |
| A deeper glance | Not built. Any bound on its depth or breadth would lose a value |
| Every rank is a keeper until all that the loop writes to is named | Not built. A best score that first changes at step 1,000 would cost replays until then |
| Compare just the unnamed parts that the source writes to with their marks in the census, and search if one differs | Chosen. All 16 are kept. It takes 0.03 to 0.3 ms a vote, and no time for a part once that is named |

`worker/first_changes.py` does that, from the writes that [foresight](../foresight.md) already finds. A large array is read in full. If that takes over 1% of a step, the rank stays a keeper.
And a call with a `*` argument, or with a `file` that is not the terminal, again makes its rank a keeper. Other calls of `print`, `open`, `os.kill` and the like still do not.

A side gain: data that all ranks begin to change late is common at the next vote, so a kill just then costs no replay.

**Left.** A first change that no write in the source shows, as by a library's function. And a part that has changed once without being named, such as a timer, is not watched again.

**Tests.** All seven cases of `test_so_does_a_first_change_to_data_that_no_search_has_named` failed before the fix, as did `test_a_first_change_that_all_make_leaves_no_keeper`.
