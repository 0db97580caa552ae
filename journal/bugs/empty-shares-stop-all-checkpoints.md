# A job with more machines than blocks never saved again after a full disk

**Found by** an independent test of saved state.

**How it showed.** Eight machines held 9 MiB. One try met a full disk, and no other followed. A named checkpoint hung the job.

**Cause.** The leader knew a try to be in shares only once a share with blocks had come. Until then it heard errors only from the three writers, whose shares were empty.

**Fix.** Any share shows that, so any machine's error or departure ends the try. Since an empty share says nothing of the disk's speed, the first real one gets ten deadlines.

**Test.** `tests/promises/test_mounts.py`.

**Cost.** A first share that takes over ten deadlines now fails its try, after which three machines write everything.
