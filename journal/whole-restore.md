# A restore is whole, or is refused

Version 0.5 restored what it could of a program's carried data, and excused the rest. Independent tests found dozens of programs that then went on in a condition that no run had been in.

| Option | Right | Named early | Refused late | Silently wrong |
| --- | --- | --- | --- | --- |
| Version 0.5 | 140 | 0 | 24 | 76 |
| Refuse all doubt, as a trial | 70 | 149 | 14 | 7 |
| A whole restore, as a trial | 123 | 108 | 0 | 9 |
| A whole restore with a wider encoder, which was chosen | 177 | 63 | 0 | 0 |

The first three rows are a review's, on its grid of 240 programs. The last is `tests/state/test_carried_grid.py`, which has the same shapes with 9 steps for 12. Version 0.5 fails 118 of those tests.

- `judge.py` gives each change one of two fates, saved or named. `exempt.py` has the closed list of exceptions.
- A frame's operands are saved, liveness follows handlers, and `waits.py` compares where the program waits.
- `merging.py` merges the saver's first value, the saved one and the new first one.
- A rank that has data of its own never takes another's. The cost is that a count which began afresh under `--recover lossy` stays so.
- On Python 3.14 a frame may borrow an object, so a value that a restore replaces there is never freed.

In the tests' stand-in runtime, a save of a short list and an array took 4.5 ms of CPU time, for 2.5 ms in version 0.5. Beside 20,000 unchanged records it took 133 ms for 148. Each is the median of 8 saves in one run, on a busy machine.

It first left four things silent, which are mended: [a path that is cached by hand](bugs/cached-path-sends-fork-to-parents-folder.md), [an attribute of a library's object](bugs/librarys-attribute-dropped.md), [native state at a shrink](bugs/shrink-drops-native-state.md) and [a deep item](bugs/deep-item-restored-as-a-copy.md).

Two attempts failed. Counting all of a library's object as its rank's own refused a shrink for a tokenizer's truncation, so that and its padding are left out. Counting a bar's two `yield`s as one did not make the ranks agree until its two loops had one key.
