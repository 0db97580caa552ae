# `diff` left out a key and a file

**Found by.** An independent test of the operator's tools.

**How it showed.** Job B imported one more module, which changed `grad` and added `count`. `diff`
named only `count`.

**Cause.** It went through the first job's facts alone, and compared no digests if the lists of keys
differed.

**Fix.** It takes both jobs' facts, and compares the keys that both have by name, up to the 256 that
have bytes of their own.

**Test.** `test_diff_names_what_only_the_second_job_has_and_the_keys_that_both_have`, in
`tests/postmortem/test_verdicts.py`.

**Cost.** None.
