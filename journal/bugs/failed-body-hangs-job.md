# A rank that blocked after its body had failed held the job for ever

**Found by.** An independent test of the fixes to the loop's end and the program's files. It was in
no release.

**How it showed.** One rank's body raised, and its `finally` block never returned. No deadline ended
it.

**Cause.** A worker that had given up was excused from deadlines, whatever had failed.

**Fix.** It is excused only if a pass has failed, as in d97963f.

**Test.** `test_a_rank_that_blocks_after_its_body_has_failed_is_replaced`, in
`tests/interface/test_leaving_unseen.py`.

**Cost.** None. For an exception in the pass, see `blocked-handler-holds-job`.
