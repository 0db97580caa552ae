# A skipped loop still writes a wrong export if its copy equals an earlier array (open)

**Found by** an independent test of [the refusal of programs that need both states](skipped-loop-has-one-state.md).

**How it shows.** The first weights are zeros, and so is some other array. The program copies them after `join`, skips its loop at a rerun, and exports the difference. It writes zeros, and exits 0. 0.5.0 does so too.

**Cause.** By reading: `Preamble.end` does not count an array as made if its sample equals that of any array at `join`.

No fix was tried. Knowing an array by its place too may be enough.

**Test.** `test_so_does_one_whose_copy_equals_an_earlier_array`, in `tests/interface/test_no_step_left.py`, is expected to fail.
