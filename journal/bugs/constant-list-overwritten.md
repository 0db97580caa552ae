# A restore overwrote a constant that the state had once held

**Found by** an independent test of how the state is restored.

**How it showed.** `state['mix']` moved between three constant lists. A resume wrote the second's
values into the first, and the job came back to it later.

**Cause.** A container was always refilled in place, even if the saved state had left it. The same
went for the arrays inside it, and for a module's buffer or weight that had been assigned anew.

**Fix.** The snapshot says whether the program still refers to a container that has left the state.
If so, a restore leaves it and its arrays alone. The tensors of objects are now followed as arrays
with a second reference were, and are moved before the object loads.

**Test.** `the_state_moves_between_constants` in `tests/state/test_identities.py`, which restores a
worker at every step, and once more from that worker. It fails on d97963f.
`ProgramKeepsTheFirstTensors` in `test_layouts.py` has the module.

**Cost.** See `../identities.md`.

**Other ways.** The first attempt held.
