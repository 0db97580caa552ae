# A set outside `state` could have another order after a resume

**Found by** an independent test on real processes. 0.4.0 replayed such a job, or refused it.

**How it showed.** A loop removes most of a set, and then pops one member in each pass. The resume popped others. It exited 4 if that acted on the state at once.

**Cause.** A set's order depends on its history, and `pop` on a hidden position. A restore had only the members.

| Way | Verdict |
| --- | --- |
| Put each set in order after each pass, as in `state` | It takes a search at each step, and changes the bits of stored runs |
| Refuse sets | It stops the usual `seen.add(x)` |
| Refuse a set that a refill would give another order | Equal orders now do not mean equal orders later: the table's size and its vacated slots decide where the next member goes |
| **Save the table's layout** | Chosen. It costs one byte for each slot |

**Fix.** `state/outside/set_tables.py` saves which slots hold a member or once did, and where `pop` looks first. A restore fills the set as before, and then moves
the members to those slots. If one can then not be found, its hash has changed, and the move is undone. That is so for objects that are hashed by their address,
whose order also differs between two unbroken runs.

The layout is part of a set's mark too. `s.add(s.pop())` leaves the members and their order as they were, and still changes the next `pop`.

**Tests.** `test_a_set_keeps_its_order`, and `tests/state/test_set_tables.py`. That gives 600 sets a random history, copies each, and does the same 30 random things to both.
