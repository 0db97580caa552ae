# One rule for objects that are left out of the state

[outside-the-state.md](outside-the-state.md) says why the exceptions below were deleted, and what
replaced the collector's list.

## The problem

The guard of 0.2.0 knew four kinds of object, and patched torch's classes to see each one's first
step. It let plain SGD stay outside the state, so a rate that was lowered at step 9 was reset by a
resume, and the job exited 0 with other weights. It saw no class of the program's own. A proof after
a restore cannot replace it, since a schedule may have no effect for many steps.

## The rule

The guard lists the live objects that have `state_dict` and `load_state_dict`, through the garbage
collector. It names any that has changed since it was first seen, and whose `state_dict` a snapshot
does not call. To see those calls it shadows the method on the instance for one flattening. Following
references instead would count an optimizer as saved because its scheduler refers to it.

The rule alone stops correct programs, so it has exceptions, and they are the weak part.

- Nothing in its structure tells a metric from a patience counter. Stopping only objects that refer
  to the model would miss a `GradScaler` and an `AveragedModel`, which 0.2.0 caught. So the default
  is to stop, and metrics are known by their methods or their name.
- A copy of the model for evaluation and a target network are the same operations, and only the
  second must be saved. That is why there is an attribute to opt out.
- A wrapper in the style of sharpness-aware minimization shares its groups with an inner optimizer
  whose `state_dict` is never called. A trial of odd programs showed that the first version stopped it.
- A scheduler that steps once an epoch would be named only after an epoch, where 0.2.0 named it at
  once. If the state holds no scheduler at all, it is still named at once.

## Generators

They are not watched. One that is reseeded for each part, or that only picks samples to print,
changes at every step in a correct program. One that matters changes a result at once, which the
proofs see. What was missing was a way to obey: `state` can now hold them.

## Cost

From `journal/experiments/guard_costs.py`, in CPU time, on a 32-core machine under a load of about
60. The state is a GPT-2 of transformers with 164 modules, and AdamW.

| | Objects that the collector lists | The guard | The whole check | A snapshot |
| --- | --- | --- | --- | --- |
| torch and transformers imported | 354,135 | 106 ms | 123 ms | 146 ms |
| The same, with the imports frozen | 6,737 | 15 ms | 29 ms | 49 ms |

A worker lies between the two: torch is frozen in its template, and transformers is not. That is too
much for every step, so a check between passes waits for 200 times as long as the last one took. It
also runs before every snapshot. Otherwise, workers that are replaced one after another could hand on
a state whose missing part no survivor had yet looked at. Noting the modes costs 0.3 to 0.5 ms a pass.
