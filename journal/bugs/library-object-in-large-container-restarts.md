# A library's object in a large container begins afresh (open)

**Found by** an independent test of [the fix for other names](library-object-by-another-name-restarts.md). 0.6.0 has it for a container of any size.

**How it shows.** A pass calls `partial_fit` on one of a list of 1,100 scalers. The resumed program sees an unfitted one, and nothing is named. An object among 900 is restored.

**Cause.** A container of over 1,000 items is compared as one value, and that digest does not open a library's objects.

**Why it is open.** No fix was built. Objects that are opened one by one are dear: a job of 400 steps beside a list of 900 sparse matrices took 16.4 s of CPU time, where 0.6.0 took 3.9 s. Looking each attribute up in its class only once made that 11.3 s, in two runs, against 3.6 s.
A digest that opened them could only refuse the resume, and would do so for each large data set whose items fill a lazy cache.

**Test.** An expected failure in `tests/open/test_misjudged_data.py`.
