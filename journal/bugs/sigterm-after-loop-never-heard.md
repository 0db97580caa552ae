# Code after the loop never heard SIGTERM

**Found by** an independent test of an earlier fix.

**How it showed.** A program that worked until its handler set a flag never stopped.

**Cause.** The first fix for [a cut export](sigterm-in-export-finishes-job.md) held the handler until the job's end, which waited for the program.

**Fix.** The handler is called at once, and only its exit is treated otherwise. A job that has been asked to stop then exits 75, and leaves the code after the loop to the resume. If the leader hears of the exit before the stop, that code runs again at once.

**Test.** `test_code_after_the_loop_hears_sigterm`.

**Cost.** None.
