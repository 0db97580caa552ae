# The whole restore named programs that lose nothing

**Found by** going through what [the whole restore](../whole-restore.md) refuses. No release has it.

**How it showed.** Each of these was named as unsaved, so a long job could not resume.

| Program | Cause | Fix |
| --- | --- | --- |
| Keeps a closure that a pass made | Only plain lambdas were encoded | A function is saved as a digest of its code, with its cells |
| Has `x = next(steps)` before a `while`, and at its end | Two places of waiting | They count as one |
| Has `list(steps)` as a statement | All gathering counted | A result that is dropped does not |
| Divides by `count - job.first_step` | The count passed for one of this process's steps | That difference shows that it counts all steps |
| Calls `os.open`, `add_task`, `addHandler` or `wandb.init` behind carried data, and is done with it there | Each such call counted | One counts only if its number goes further, or it is not undone |

`attributes_of` also ran a `__dict__` that was the program's property, which crashed an evaluation. And a function that a script's pass defines was saved by its name, which a new process lacks.

**Tests.** `tests/state/test_ordinary_shapes.py`, whose 22 resumes failed before, and `tests/promises/test_evaluations.py`.
