# Keeping arrays from `part.buffer` ended the job

**Found by** reading, after `kept-results-stop-job`.

**How it showed.** A program that kept one buffer of 64 KiB or more a step ran out of descriptors.

**Cause.** Each was a pooled region, and held its descriptor for as long as the program held it.

**Fix.** A buffer under 2 MiB, which is copied into a pack anyway, is private memory. A larger one
that is still held two steps later closes its descriptor and leaves the pool.

**Test.** `test_kept_buffers_use_no_descriptors` in `tests/interface/test_own_memory.py`.

**Cost.** A kept buffer of 2 MiB or more still takes a few mappings, so Linux's default of 65,530
allows some tens of gigabytes of them in a worker.

**Other ways.** The first attempt held.
