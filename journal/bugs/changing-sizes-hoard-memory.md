# A contribution whose size kept changing hoarded memory

**Found by** an independent test of the data path and the guards.

**How it showed.** At most 8 MiB a step took 824 MiB, against 114 MiB with a fixed length.

**Cause.** The pool reused a region only for the same size, and freed one after 16 to 32 idle steps.

**Fix.** A size that the step before did not ask for takes the place of idle regions: all that
have idled for a whole step, or else the one nearest in size. That job now takes 129 MiB, against 121.

**Test.** `test_sizes_that_change_hoard_nothing_and_spare_those_that_do_not` in
`tests/system/test_regions.py`.

**Cost.** Sizes that take turns from step to step get fresh memory each time, which is slower to fill.

**Other ways.** On paper, dropping a region at every miss never settles if one array is held into
the next step. Rounding sizes up to a power of two would double the formula.
