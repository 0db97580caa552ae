# A JAX program's bits depended on its workers' cores

**Found by** an independent test of other frameworks.

**How it showed.** With `slots=4` and `--threads 1`, on the same four cores, one worker and two ended
in different digests. Both exited 0.

**Cause.** `--threads` set only the variables of OpenMP, MKL and OpenBLAS. XLA makes a thread for each
core that it may use, and cuts a sum among them. The agent gives each worker a share of the cores, so
that number followed `--workers`.

**Which pools.** Each library computed a few large sums, held to 1, 2 and 3 cores. The table counts the
different results.

| Library | Its variable | Unset | Set to 1 | Set to 2 |
| --- | --- | --- | --- | --- |
| JAX 0.10 | `PJRT_NPROC` | 2 | 1 | 1 |
| numba 0.68, `prange` | `NUMBA_NUM_THREADS` | 3 | 1 | 1 |
| polars 2.2 | `POLARS_MAX_THREADS` | 1 | 1 | 1 |
| numexpr 2.14 | Falls back on `OMP_NUM_THREADS` | 1 | 1 | 1 |
| torch 2.13 | `OMP_NUM_THREADS` | | | 1 |
| NumPy's OpenBLAS | `OPENBLAS_NUM_THREADS` | | | **2** |

The last row was a surprise, and a second bug: OpenBLAS takes the lower of its variable and its cores. So
`--threads 3` gave three results on 1, 2 and 3 cores.

XLA's `DefaultThreadPoolSize` reads `PJRT_NPROC`, then `NPROC`, and then counts the cores. TensorFlow's source reads
`TF_NUM_INTRAOP_THREADS`. It was not run, and nor were BLIS and rayon. polars showed no difference in a sum and a
`group_by`, but that says little of its other paths, so it is set too.

**Fix.** `system/pools.py` has the one table, for agents and for plain `python`. Where the threads outnumber the
cores, OpenBLAS is told its size by a call, as soon as NumPy or SciPy has loaded it.

A value that the user has given to one of the new variables stays. A scheduler does not set those, and a run of 0.4.0 needs its old
size in order to resume. Plain `python` starts again for one of them only if its library has been imported, so the four variables of the
0.4.0 manual still spare other programs a second start.

**Other ways.** To refuse more threads than cores would have stopped the replay of a large torch job on a small machine,
which is exact. To hold each worker to just `--threads` cores would cover every library, but its readers and preparers would
have to share them. Neither was built.

**Cost.** JAX, numba, TensorFlow, polars and Hugging Face's tokenizers now use one thread unless told otherwise, as torch always did.

**Test.** `tests/worker/test_pools.py`. All five fail on 0.4.0.
