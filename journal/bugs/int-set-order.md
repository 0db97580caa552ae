# A set of numbers came back in another order

**Found by** an independent test of how the state is restored.

**How it showed.** A pass that walked a set, or called `pop`, gave another result after a resume,
with exit 0.

**Cause.** A set's order depends on its history, and `pop` on a hidden position. A snapshot holds
neither.

**Fix.** `state/sets.py` refills each set of the state in sorted order after every pass and every
restore, so that no worker has a history.

**Test.** `sets_are_walked_and_popped` in `tests/state/test_identities.py`, which restores a worker
at every step, and once more from that worker. It fails on d97963f.

**Cost.** Each pass walks the state's containers and sorts each set. A job whose result depends on a
set's order gets other bits than under 0.3.0.

**Other ways.** Saving the order would not be enough: the table's size and its deleted entries
decide where later members go. Refusing sets would stop programs that only ask what is in one.
