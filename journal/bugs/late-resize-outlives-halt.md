# A resize that met the job's end was reported as accepted, and kept for the next run

**Found by** reading, and then reproduced.

**How it showed.** A resize that reached the leader while a halt was on its way was appended after that halt, so the next run had its size. With a shared
folder that takes as long as the history is read back. The client also took the news of a halt for an acceptance.

**Cause.** The leader's queue outlived the halt, and `Client.request` did not say which of its two answers had come.

**Fix.** A halt drops the queued resizes, and `resize` then exits 2.

**Test.** `test_a_resize_that_comes_too_late_is_refused_and_forgotten`, in `tests/launcher/test_ends.py`.

**Cost.** None.
