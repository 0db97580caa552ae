# Restoring who is who

`pure-snapshots.md` has since replaced the counts of references, and the first object that played its replacement.

## The problem

A restore loaded each value into whatever lay at its place in the new process. That is right only
while nothing moves. Independent tests found eight programs in which something did, and each resumed
to another model with exit 0: `bugs/objects-change-places.md` and its neighbours.

## One idea for every kind

Every worker runs the same code up to `join`. So whatever the state holds then has a name that all
workers agree on: the place at which it first lay. Arrays and modules were already known so. Now
containers and generators are too (`state/identities.py`), and other objects (`state/objects.py`).
A snapshot says what has moved, and a restore moves it before it loads anything. A state in which
nothing has moved has no record, and keeps its bytes. No digest has changed.

The kinds differ in what a restore can do about a newcomer. It can make a list or a generator. It
cannot make an object, so the one that was replaced plays its part, if `state/settings.py` finds
that the two differ only in plain values. Otherwise the job stops when the change appears.

## Options that lost

None of these was built. Each lost to a counterexample.

| Option | Why not |
| --- | --- |
| Refuse every move and every replacement | A second optimizer for a second stage is common, and worked |
| Pickle the objects | A checkpoint could then run code |
| Put identities into the tree | The tree is digested, so no stored run would replay |
| Make a new object whenever the replaced one is still alive | An old scheduler keeps its optimizer alive, and so does the last step's inventory. The variable that moved on with the state would then be stale after a restore |
| Move objects inside the program's own containers | A list that the state has left may be a constant of the program's. The restore works in a copy of the containers, and fills the real ones last |

Lists and dicts have no weak references. So the worker holds those of `join`, and lets one go when
its count of references shows that nothing else does.

## What is left

- An object that leaves the state and later returns was outside `state` meanwhile. A restore in
  between has made it play its replacement.
- A variable that moved on with the state is given the restored values only if nothing else refers
  to the first container. Otherwise nobody can tell it from a constant.
- An object inside a wrapper that was replaced by one with another function is found only at the
  restore, which stops by name. The wrapper's `load_state_dict` might have made the right one.
- Objects of different classes still cannot change places, and are refused when they do.

## Evidence

`test_any_graph_survives_a_restore_at_any_step` makes 60 seeded programs that rebind, share, swap
and copy lists, generators and objects. It restores each at every step, and again from the restored
worker, and compares values and identities. It fails on d97963f, as do 11 of the 12 written programs
beside it.

## The property tests

`test_any_graph_survives_a_restore_at_any_step` rebinds, shares, swaps and copies lists, generators and objects.
`tests/state/test_random_models.py` adds a model to that state. It replaces, swaps, shares and wraps layers, ties weights, changes
settings, modes and optimizers, and sometimes makes a change that must be refused in its pass. It restores each step into a fresh
program, and compares the graphs and all later steps. On d97963f all of its 24 seeds fail, and 19 with the model's changes alone.
