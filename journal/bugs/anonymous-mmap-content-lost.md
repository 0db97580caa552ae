# What a pass wrote to an anonymous `mmap` was zero again after a resume or fork

**Found by** an independent test of carried data, in which a job exited 0 with a wrong result.

**Cause.** The search found no parts in an `mmap`, though it did in an array over one.

**Fix.** `parts/mappings.py` reads it as it would that array, and saves its offset too. One that lies wholly in the state is left to the state. The content of one in a file is still the program's own affair.

**Test.** `tests/state/test_data_behind_objects.py`, also on real processes.

**Cost.** Each checkpoint reads the whole mapping, and holds it if it has changed. One that a pass has resized is named as lost.
