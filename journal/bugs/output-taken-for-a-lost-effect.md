# Output to an unlisted library is taken for a lost effect (fixed)

**Found by** writing what training scripts do behind `if loss < best:`, after [lost effects](unseen-data-lost-at-resume.md) came to be refused.

**How it shows.** A long job exits 2 at a resume or a lost worker, and names "the effect of `live.log_metric()`". No result is wrong.
Of 37 correct lines, 17 were refused: four for [the program's own wrappers](own-decorator-taken-for-a-library.md), eleven for an unlisted library, and `torch.onnx.export` and `barrier`.
Most of those libraries were stand-ins with the real ones' names. fsspec, pandas, torch and transformers were real.

**Cause.** Each call of a package that `libraries.py` lacked was a lost effect.

| Way | Verdict |
| --- | --- |
| A longer list of packages | It never ends. Only dvclive was added, since `next_step` could be a scheduler's |
| Pass a library that no unguarded code reaches, if the result goes nowhere | Not built. It passes `pruner.prune(model)` and `kernels.patch_torch()`, which need no second call to change the model. It refuses a logger that each pass uses too |
| Pass each call with a name such as `log` or `push` | Not built. It passes `buffer.push(x)` where the step function calls `buffer.sample()` |
| Follow each use of the library, guarded or not, and want all to end in output | Chosen |

**Fix.** `effects/outlets.py` starts from each name for something of that package that a pass may read, or that is handed on before the loop. It follows the value through expressions, variables, arguments and results.
Each path must end in a statement that only sends: `print`, a listed package's call, or an unknown one's with a verb such as `log`, `save` or `upload`. Any other end keeps the refusal, and so does a setter's name.
C libraries, Python's own and the listed computing ones are judged as before. `export` and `barrier` were added to their verbs.

**A wrong guess.** The first version took each `write` for output. An independent trial wrote a library's text to a `StringIO`, read it back, and got 2.72 for 6.72 with exit 0.
So no write, dump or save counts in a program that names such a buffer. Nor does what goes to a thread or to SQLite.

| What is left | Outcome |
| --- | --- |
| A call with another verb, such as `redis.set` or `vis.line`, or an assignment to an unlisted library's item | Refused, though correct |
| An unlisted library's score that decides more than output, as in `if bleu > best: best = bleu` | Refused, though correct. Nothing shows that the score depends on its arguments alone |
| A call that changes the model or another library, and has such a verb, or is printed, or heads a `with` | Passed wrongly. It belongs to the known issue of calls that look like output |

**Tests.** `tests/state/test_guarded_output.py`, and `test_a_fork_gets_a_count_that_guards_an_unknown_logger` on real processes.
