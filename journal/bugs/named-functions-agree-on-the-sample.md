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
