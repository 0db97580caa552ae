# Two equal containers came back as one from a checkpoint of 0.3.0

**Found by** an independent test of the fix of `upgrade-splits-generator`.

**How it showed.** `best` began as the very dict of the parameters, and was later a copy. Resumed from a checkpoint
in which the two were equal, `best` followed every update.

**Cause.** That fix took equal values for one container. But 0.3.0 did record two names of a container outside
objects, and of every array. It also gave up on a generator as soon as any list had two names.

**Fix.** The old record is believed wherever it speaks. Equal values decide only for generators, and for containers
inside objects whose arrays were stored once. A new snapshot says `parted` whenever any two have.

**Test.** `test_equal_copies_in_an_older_checkpoint_stay_apart_if_it_shows_that` and the test after it, in
`tests/state/test_older_snapshots.py`. The earlier test of two names had a list whose arrays were copies, which
0.3.0 would not have written for one list, so its array is now stored once.

**Cost.** None. An object's list of plain values that had parted under 0.3.0, and was equal again, still becomes
one.
