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

## Wastes in the whole suite

In one run of all tests on 32 busy cores, their times added up to 28,900 s. Random seeds took 3,000 s, the ordinary programs 1,750 s and the planted bugs 1,680 s. The rest is
a long tail of real jobs. A profile of the simulator is flat, with 2% in the garbage collector, so it was left.

| Waste | Change | Gain, from single runs under load |
| --- | --- | --- |
| A planted bug's search began at seed 0. One took 540 s | `python -m tests.scheduling renew` records the catching seeds from a run, and they go first. A stale one costs one more seed | Not measured. It lasts until the messages change |
| Each search in `test_restored_data.py` also read that module's tables of cases | Its programs run on a thread of their own | 14.8 to 4.8 s of CPU time for 26 of its tests |
| A snapshot took the 625 words of a `random.Random` one by one | They are taken at once, to the same bytes | They were two thirds of the profile of the longest quick test, which took 203 s. Fifty of its sixty seeds are now slow tests |
