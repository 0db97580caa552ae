# `check` passed data that a resumed run never made

**Found by** an independent test of the tools, by reading.

**How it showed.** The unbroken run added to a list, the resumed one did not, and `check` exited 0.

**Cause.** It compared only what both runs had changed.

**Fix.** A name that only the unbroken run has changed counts as a difference.

**Test.** `test_carried_data_that_a_resume_never_makes_is_named`.

**Cost, and what is left.** The places of iterators are still compared only if both runs have them.
