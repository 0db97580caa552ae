# A program's single change of an array on one rank is taken for a fault, and undone

**Open.** It came with [the review](../faulty-hardware.md). Before that, such a job exited 4.

**How it shows.** On three machines, rank 2 adds 1 to the weights at step 7, if it is the first to create a file. The job exits 0 without that change, and lists a sound machine as a suspect.

**Cause.** The review tells a program from a machine by running the pass again, with the same rank on another machine. A change that depends on a file, a clock or `job.restarted` does not come again,
and so leaves the same evidence as a bit that flipped once. Rank 0, plain values and changes that repeat still exit 4.

**What would mend it.** A halt after each first finding. Then no job would ride out a passing fault.

**Test.** `test_a_change_that_the_program_makes_once_on_one_rank_stops_the_job`, in `tests/open/test_faulty_hardware.py`.
