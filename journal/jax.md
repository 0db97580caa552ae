# JAX's trees

**The problem.** A trial needed ten lines of glue for a Flax program: `state` refused JAX's arrays, `TrainState` and optax's named tuples, and a gradient had to be flattened by hand.

**An array is a value, not a place.** JAX's arrays cannot be written, so they stay out of all that fills arrays in place or tracks shared memory, as `bytes` do. A restore makes new ones,
or keeps one that is equal already. The weak type is saved, since `TrainState.step` has one, and it decides the dtype of what is computed from it. A variable that names such a value follows it
by the links that `state["w"] = w = ...` already had.

**A node's static part.** A `TrainState` holds functions, and a snapshot never holds code.

| Option | |
| --- | --- |
| Flatten the whole tree with JAX, and keep one `PyTreeDef` | JAX sorts a dict's keys, so a restored rank would loop over them in another order than rank 0. Not built |
| Know a node by its class and `repr`, as for tensor subclasses | Adam with one rate prints as Adam with another, so `replace(tx=...)` would be undone by a resume, in silence. Not built |
| **Open one level at a time, and compare each level's form with those at `join`** | Plain containers keep their own rules. A new form is refused, and a moved one is named in the record |

`flatten_one_level_with_keys` looked made for this, but in JAX 0.10 it gives every field of a named tuple the first field's name.

**A node that changes in place** would leave the program's variable on the old object after a restore. It is refused, but for nnx's objects, which `nnx.update` fills.

**A rank with no slot** has never seen the gradient, and yet must yield its tree. The list of keys that slot 0 already broadcasts for such ranks now has an outline of each tree, in which a node is named by the place
where the state had its form. Every rank builds the result from the outline, so what works with one worker works with more workers than slots. The first version read nnx's `State` as a mapping, which wraps
each inner dict in another `State`, and so gave a tree of another structure.

**What is left.** The job keeps the dicts that the state had at `join`, and so their first arrays, unless the update donates them. `job.evaluate` and `Sharded` take no trees. Averages of a `BatchNorm` cannot be updated in the step function: return them, and apply them in the loop.
