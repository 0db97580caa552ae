# `groupby` hid a caught exception

**Found by.** An independent test of the fixes to the loop's end and the program's files.

**How it showed.** With `for epoch, steps in groupby(loop, ...)`, an exception that was caught
inside the `with` ended the job for good, with half an update saved.

**Cause.** To save the cost of tracing, any built-in wrapper that a `for` took counted as sure to be
dropped. But `steps` holds the `groupby`. And where no statement drove the loop, as in `any(...)`,
nothing was traced.

**Fix.** Only `enumerate` is trusted. If a call drives the loop, an exception that comes out of that
call is a failure.

**Test.** `test_a_caught_exception_is_seen_whatever_drives_the_loop`, in
`tests/interface/test_leaving_unseen.py`.

**Cost.** Passes behind `zip` and `islice` are traced too. If such a call returns while a variable
still holds the loop, the job ends only with the `with`, since another call might have followed.
