# A generator from `jumped()` stopped the job

**Found by.** An independent test of the Python interface.

**How it showed.** A pass put `Generator(rng.bit_generator.jumped())` into the state. Two workers
exited 4, although they drew the same numbers.

**Cause.** NumPy makes that generator from the system's entropy and then sets its state. The digest
and the snapshot held the entropy, which affects only `spawn`.

**Fix.** From `join` on, entropy that NumPy takes from the system is marked by its type, and is
neither digested nor saved. Three other ways were weighed and not built. Leaving all seeds out of
the digest would change the digests of released runs. Guessing by a seed's size would mistake the
128-bit seeds that NumPy recommends. Deriving the entropy from the step's seed would make it depend
on how many generators a rank's libraries had made before.

**Test.** `test_a_generator_that_was_made_unseeded_and_then_set_is_the_same_on_all_ranks`, in
`tests/interface/test_draws.py`.

**Cost.** samestep replaces the name `randbits` in `numpy.random.bit_generator`. What `spawn` makes
from such a generator is as random as it is in NumPy, and stops the job if it reaches the state.
