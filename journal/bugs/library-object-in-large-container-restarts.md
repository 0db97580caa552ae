# A library's object in a large container begins afresh

**Found by** an independent test of [the fix for other names](library-object-by-another-name-restarts.md). 0.6.0 has it for a container of any size.

**How it shows.** A pass calls `partial_fit` on one of a list of 1,100 scalers. The resumed program sees an unfitted one, and nothing is named. An object among 900 is restored.

**Cause.** A container of over 1,000 items is compared as one value, and that digest does not open a library's objects.

**What failed first.** Objects that are opened one by one are dear: a job of 400 steps beside a list of 900 sparse matrices took 16.4 s of CPU time, where 0.6.0 took 3.9 s. Looking each attribute up in its class only once made that 11.3 s, in two runs, against 3.6 s.

[A trial](../experiments/opened_rows.patch) let the container's digest read their attributes, apart from cached properties and private flags.
The guess had been that this could only refuse the resume. That was wrong: the changed container is saved whole, and the test's program resumed rightly. But it was dropped for these results, each from one run in process:

| A list of 1,100 objects | Today | The trial |
| --- | --- | --- |
| A pass changes one | Silently wrong | Right, with 107 kB in each checkpoint |
| Nine that passes only read: headers, sorted sparse matrices, distributions, graphs, images, UUIDs, networks | Right, and nothing is saved | The same |
| Three of sparse matrices, which `max` or `abs` sorts in place | Right, and nothing is saved | Right, but each checkpoint holds the whole data set |
| Two whose items open a handle at their first use: `ctypes.CDLL`, and a mock reader of shards with an `mmap` | Right | **Refused** |

The digest of 200,000 unchanged library objects took 1.47 to 1.68 s of CPU time, against 0.62 to 0.63 s, in three runs of each on a busy host. That of as many dicts stayed at 0.4 s.
A small container spares a handle because it compares each attribute by itself. The guess was that one digest cannot.

**Fix.** It can, if it leaves out each attribute that holds `None` or no data. So a handle may take the place of `None` unseen, and a number may not. A class is opened if the first of its objects that was met held only data.
The two refused programs now carry nothing. So do lists of graphs, images, distributions, timestamps, messages, UUIDs and networks that passes only read.

**The price.** A list is saved whole once a read fills a plain cache in an item. That was seen for unsorted sparse matrices, SymPy's expressions and `packaging`'s versions, and all three resumed rightly. One that could not be saved would be refused by name.
The digest of 200,000 unchanged library objects takes 1.4 to 2.1 s for 0.6 to 0.7 s, in three runs of each.

**Test.** `tests/state/test_objects_in_long_lists.py`. Its first was an expected failure.
