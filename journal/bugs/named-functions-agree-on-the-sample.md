# Two functions under one name could be mixed if they agreed on one part (fixed in part)

**Found by** reasoning about the fix in `../named-evaluations.md`.

**How it showed.** Two ranks run the same code under one name, with a factor that differs by rank and applies only to later parts. They agreed on
the one part that both computed, so they shared the rest, and both got a mixture. The program breaks the rule for a name.

**Fix.** Ranks whose functions read other values share no part. Each such group makes a whole total, and those are compared. The sample is gone.

**What is left.** A difference that no digest of the function sees: in a file, a library, a GPU's tensor, or beyond the first 256 items of a list or an array. Only computing every part on every rank could prove that two
functions are equal, and that is a call without a name.

**Why no mechanism mends that.** Let one rank's function differ from the others' in one part alone, by a byte of a file or of a library's memory. If another rank computes that part, the job runs
exactly as it would with equal functions, so nothing can tell the two apart. Which part it is cannot be known, so each rank would have to compute all. A larger digest only moves the border.
The manual therefore has it as the contract of `name`.

**Tests.** `test_two_functions_that_differ_only_in_later_parts_are_stopped` was the expected failure. `test_two_functions_that_differ_only_in_a_file_are_not_mixed` is one for the rest.

## An independent attempt to refute that

**Verdict: refuted for the program's own data, which is mended. It stands for a library's memory and for what lies outside the process.**

The argument is sound for a byte that no digest can read. Noting the files that a call opens does not close that gap: C code opens files unseen, a server may answer each rank differently,
and ranks that share parts rightly read different bytes. The test with a file still fails on real processes.

But the 257th item of a list can be read, and the digest missed more than this file said: every set and deque, a text after 4,096 characters, and *everything* after its first 20,000 values.
So a table of 200 by 200 numbers hid a plain `args.scale` that came after it.

**Fix.** `reads_digest` now takes in all of each array, tensor, text and container, and does not stop. A GPU's tensor goes through the state's digest, which was not tried on a GPU.
The Trainer's check in each step keeps the cheap sample, as `sampled_digest`. A first version hung on a broadcast of a million by a million, so such a view is read by its memory.

| The function reaches | CPU time for each named call, before | Now |
| --- | --- | --- |
| An array of 1 GiB | 2 ms | 128 ms |
| 500,000 dicts | 2 ms | 82 ms |
| 20,000 small arrays | 3 ms | 223 ms |

These are single runs on a busy host.

**What is only costly.** A mapped file is not read. Nor are the attributes of an object, or the cells of a function, beyond the first 256 items of a container, or the first 8 once 20,000 values have been met. The walk ends at a depth of 12.

**Test.** `test_all_of_a_large_value_counts_and_so_does_what_follows_it`.
