# Two functions under one name give a mixture of their sums

**Found by.** An independent test of the bugs that the journal and the manual had listed.

**How it showed.** Two ranks passed one name, and functions that sum to 640 and 64,000. Both got
32,320, with exit 0. The program breaks the rule for a name.

**Cause.** Parts were shared out by name alone, and none was computed twice.

**Three fixes were built for 0.4, and none was kept.** Each makes the case's check pass. Two of them use a function's *look*: a digest of its code and of
the functions that it calls, of the plain values in its closure, defaults and globals, and of the rank if it reads one.
Each ran 61 tests of evaluations. The times are for 400 parts of 20 ms on 8 workers, with a correct function that prints on rank 0. Sharing takes 1.1 s.

| Way | The wrong program | Correct programs | Time |
| --- | --- | --- | --- |
| Only ranks with the first caller's look get parts | Both ranks get 640. That is no mixture, but rank 1 has another's sum, in silence | One that reads the rank is computed by one rank, and the tests of sharing and of a frozen rank fail | 8.9 s |
| The look is part of the key | 640 and 64,000, which is right | Each rank repeats every part. Ranks get unlike timings, and replays miss the stored sums | 8.9 s |
| Every rank computes part 0, and a difference stops the job | Exit 2 | Both programs with a timing are stopped. Part 0 is repeated, also in a replay | 1.2 s |

The first was nearly kept, since it stops nothing and repeats nothing. But it still gives the wrong program a wrong
answer, and it makes a correct one that names a device or a file by its rank slower by up to the world size.

**Why no other will do.** Compare the wrong program with a correct one whose function reads the rank only to log it, and
whose data gives 32 on the parts that rank 0 happens to take and 3,200 on the others. If each part is computed once, the two
give the same results, call for call. The manual promises the correct one 32,320, with no call repeated. To tell them apart takes a repeated
call, and then a rounded timing differs just as a wrong setting does. Reading the code in place of its results is a guess, since the rank may
come from a file or from C. A fix needs the program to say which keys may differ, and to allow a repeated call. That is a change of the interface.

**Fix.** A rank whose function reads other values computes one part again, and `varying=` names the keys that may differ. See `../named-evaluations.md`.

**Test.** `test_ranks_that_give_one_name_to_two_functions_are_stopped` in `tests/promises/test_evaluations.py`.
