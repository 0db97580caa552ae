# `sys.exit(0)` in the loop could crash plain Python

**How it showed.** One test of CI died of a segmentation fault. With that build of Python its program then crashed in 183 runs of 183, though it had passed two whole runs of earlier commits.

**Cause.** With no `with` and no launcher, the exit is seen when the frame has already dropped its stack. The last save then read the iterator of the job's own `for` from that stack, and left it out only afterwards. Whether that crashed depended on what had taken the freed memory.

**Fix.** After the loop, it first picks the loops that were open when the program last waited for a step, and reads only those.

**Left.** By a reading, an outer loop's iterator can be freed in the same way. One such program did not crash.

**Test.** `test_an_exit_in_the_loop_reads_no_iterator_that_it_has_freed` spoils freed memory, and failed before the fix.
