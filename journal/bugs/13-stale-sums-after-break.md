# An evaluation after a hidden `break` gave an earlier run's sums

**Found by.** An independent test of the bugs that the journal and the manual had listed.

**How it showed.** A finished job was run again to evaluate another task after its loop, and printed
the first run's 100 in place of 700.

**Cause.** A variable held `enumerate(loop)`, so the `break` was not seen, and the call was stored
as part of the last pass.

**Fix.** That of `05-break-behind-wrappers.md`: the pass ends at the `break`.

**Test.** `test_sums_from_after_a_held_loop_are_computed_at_each_launch`, in
`tests/interface/test_leaving.py`.

**Cost.** None of its own.
