# A store that never answers held a read for minutes, and a write for good

**Found by** an independent reading of the code against s3fs. The write was found by the read's test.

**How it showed.** Against a socket that took each call and answered none, a read had not returned after eight minutes. Nor had a write after nine, with the read time-out at 0.2 s.

**Cause.** `Url._call` looks at its clock only between calls. s3fs nests two layers of five tries around botocore's five, at 15 s each.
A write first waits for `100 Continue`, and the read time-out did not end that wait.

**Fix.** botocore tries once and s3fs twice, so a read makes four calls at most. A write has a limit of its own: a minute, and one more for each MiB.

**Test.** `tests/stores/test_silent_store.py`, on a real socket. No job was run against such a store.

**Cost.** A part of an upload of over 100 MiB is tried twice, where it was up to 25 times. An upload that is slower than 16 KiB/s fails. Other stores than S3 keep their own limits.

**A regression.** An independent test paused the store for 75 s during a named checkpoint, which then ended the job. So a call that has timed out is now made again for four minutes. `test_a_stall_outlasts_the_patience_for_errors` has that.
