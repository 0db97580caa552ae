# The self-test ran one rank's `finally` while the others went on

**Found by** an independent test of [the fix for its open files](self-test-corrupts-open-file.md), which caused it.

**How it showed.** A program removes its machine's staged data in `finally`. After a clean stop and resume, the restarted rank did so, and the job exited 1.

**Cause.** That worker ended as at a stop, though its job went on.

**Fix.** It only closes its files, and runs no `finally` block or exit handler.

**Test.** `test_it_does_not_clean_up_what_the_other_ranks_still_use`, in `tests/interface/test_self_test_with_data.py`.

**Cost.** [An ending that only the clean-up writes is missing](self-test-skips-clean-up.md).
