# Epochs in a comprehension were taken for several loops

**Found by.** An independent test of the fixes to the loop's end and the program's files. It was in
no release.

**How it showed.** `[train_epoch() for epoch in range(4)]`, over one held iterator, exited 2 in its
second epoch.

**Cause.** The job's loop was taken to be the outermost `for` or `while` statement, which was the
one inside `train_epoch`.

**Fix.** A comprehension around such a statement counts as the loop. If a library's loop lies
further out, no statement counts, and only exceptions are watched.

**Test.** `test_the_end_of_an_inner_loop_is_not_the_jobs`, in
`tests/interface/test_leaving_unseen.py`.

**Cost.** `list(map(train_epoch, ...))` is still refused as a second loop, since a loop in C has no
frame.
