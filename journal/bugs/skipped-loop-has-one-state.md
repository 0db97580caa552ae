# A program that skips a finished job's loop cannot have both the first state and the last

**Found by** reasoning about [the second start](../skipping-the-loop.md).

**How it showed.** A program copied the weights after `join`, skipped its loop, and exported the difference. A rerun wrote zeros, and exited 0.

**Cause.** The second start has the last state from `join` on. Nothing says which of the lines above a guard are meant for the first.

**Fix.** A checkpoint has samples of the variables that were made before the loop. The first start notes which of them are the same at the skip. If the last state makes one of those otherwise, and the program goes on to do more than print it, the job exits 2 and names it. The export stays.
The first state cannot simply be kept until the skip, since `if done: export()` above it needs the last.

**Test.** `test_a_program_that_skips_its_loop_and_needs_both_states_keeps_its_export` in `tests/interface/test_no_step_left.py`.

**Cost.** Such a program must go through its loop.

**What that left.** The comparison was made only where the source shows the skip. And an export above the skip that appends, or writes only if there is no file, kept the first weights.
No choice of state is right for that: `if not exists(name): save(name)` above a guard is the same code whether the file is meant to hold the first weights or the last.

**The second fix is a refusal.** The second start is allowed only where the source shows the skip, and the program has written no file since `join`. Otherwise the job exits 2, and names the files.
The audit hook that keeps former files hears each opening. A file that was open in `join` counts if its offset has moved. Temporary files that are gone, compiled modules and the standard output do not.

**Its cost.** A line that is logged to a file between `join` and the skip counts too, since it may hold a score of the first weights. A subprocess's write is [not heard](hidden-skip-exports-by-subprocess.md).

**Tests.** `test_a_skip_is_refused_by_name_once_a_file_was_written_with_the_first_weights`, and `test_such_a_skip_is_refused_even_with_no_step_left` in `tests/interface/test_former_files.py`.
