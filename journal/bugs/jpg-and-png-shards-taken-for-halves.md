# Tars of `photos_N.jpg` and `screenshots_N.png` were taken for halves of samples

**Found by** an independent test of the fix of `tar-halves-still-pass`, which had caused it. No release had it.

**How it showed.** `index` exited 2 for 50 photos beside 80 screenshots.

**Cause.** Without their prefixes the keys were bare numbers, and one in common was enough.

**Fix.** Keys that agree only without an affix count if nine in ten of the larger side do.

**Test.** `test_archives_that_only_both_count_from_zero_are_no_halves` in `tests/data/test_tar_columns.py`.

**Cost.** Two such series of about one length still need their files named. Labels under another prefix, for only a part of the images, pass.
