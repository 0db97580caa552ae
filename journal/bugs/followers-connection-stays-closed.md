# A follower's failed connection was never dialled again

**Found by** an independent test of the data path.

**How it showed.** A step lost one deadline when a follower contributed again, after its connection had been closed.

**Cause.** A follower's failure ends no view, and only a new view replaced a stripe. The closed one dropped every chunk in silence.

**Fix.** A stripe that fails is forgotten, so the next reduction dials again.

**Test.** `test_a_connection_that_has_failed_is_dialled_again_in_the_same_view`.

**Cost.** None.
