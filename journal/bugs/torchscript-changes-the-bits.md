# With TorchScript, the model depended on the number of workers

**Found by** an independent test of the PyTorch connector.

**How it showed.** One worker, two workers, and two with a kill gave three models, all with exit 0.

**Cause.** TorchScript profiles a function's first call in a process, and runs later calls with its
own derivative formulas.

**Fix.** `worker/compilers.py` turns the profiling off before any body runs.

**Test.** `Scripted` in `tests/pytorch/test_plain_twins.py`, which compares `train` and `backward`
bit for bit with a loop that has no samestep. It fails on d97963f.

**Cost.** Scripted code runs without TorchScript's optimizer. Not measured.

**Other ways.** Five calls of a scripted network and activation were compared with eager code, on
the main thread and on another. `_set_graph_executor_optimize(False)` gave eager's bits, but only on
the thread that had called it: the other gave two more results. A huge `_jit_set_num_profiled_runs`,
or a fusion depth of 0, gave one result everywhere, but not eager's.
`_jit_set_profiling_mode(False)` gave eager's bits on both threads, and is used. A new worker's
proof still runs after its own slots, so it would not see another cause of this kind.
