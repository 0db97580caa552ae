# Keeping the quick tests under three minutes

## The problem

`make test` must take under three minutes on four cores, and its tests used 944 s of CPU time. Most
of that went to tests that start real processes. All figures are single runs on 32 cores under
a load of 35 to 55, so CPU times are higher than on a quiet machine.

## Where it went

A job of two workers and 20 steps cost 3.4 s of CPU time, nearly all of it in imports. With
`PYTHONDONTWRITEBYTECODE` set, as many containers have it, an editable install is compiled again in
every process. With bytecode the same job cost 2.4 to 3.0 s. Of the imports that remain, NumPy is a
fifth, and typer with pydantic another fifth. Those were left.

| `pytest -n 4` | CPU time | Wall time |
| --- | --- | --- |
| With bytecode, at a load of 55 | 944 s | 362 s |
| And the costliest tests marked slow, with `--dist worksteal`, at a load of 36 | 361 s | 97 s |
| `make test` under `taskset` on four of those busy cores | 504 s | 157 s |

The tests that moved account for about 345 s of the first row. The rest of the fall is the load. No
assertion was dropped. The quick tests still have real jobs with kills of a worker, a machine and a
leader, both golden digests, and the README's example.

`make test-slow` now has the bytecode, work stealing, and a test worker for every three cores, not
four, since its tests mostly wait for deadlines. What that gains was not measured.
