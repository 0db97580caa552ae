"""A pool's program exports once, whenever and however the machine of rank 0 leaves."""

import signal

import pytest

from samestep.core.errors import Exit

from .pools import Pool

pytestmark = pytest.mark.slow
PROGRAM = """
import os, signal, sys, time
from pathlib import Path
import numpy as np
import samestep

host, state = Path(os.environ["POOL_HOST"]), {{"w": np.zeros(2)}}
go = host.parent / "go"

def wait_at(place):
    Path(f"{{host}}.{{place}}").touch()
    while not go.exists():
        time.sleep(0.02)

{before}
data = samestep.Manifest.from_counts([10**6])
with samestep.join(data, seed=1, global_batch=4, slots=4, state=state) as job:
    {joined}
    for step, total in job.map_reduce(lambda part: {{"g": np.ones(2)}}):
        state["w"] += total["g"]
        {inside}
    {after}
"""
EXPORT = 'Path(f"{host}.export").touch()'
MAIN = 'IS_MAIN = os.getenv("RANK") == "0"'
HANDLER = "signal.signal(signal.SIGTERM, lambda *_: sys.exit({}))"


def start(make, size, *, steps, before, joined="", inside="", after):
    pool = make(Pool, pool=size, program={}).start()
    (script := pool.folder / "code/train.py").parent.mkdir()
    text = PROGRAM.format(before=before, joined=joined, inside=inside, after=after)
    script.write_text(text.replace("slots=4", f"slots=4, steps={steps}"))
    for _ in range(3):
        pool.add(script=script)
    return pool


def hosts_at(pool, place):
    pool.until(lambda: any(pool.folder.glob(f"*.{place}")), f"a machine at {place}")
    return [each.stem for each in pool.folder.glob(f"*.{place}")]


def exports_once(pool):
    (pool.folder / "go").touch()
    assert pool.status(lambda status: status.last_halt).last_halt.code == Exit.FINISHED
    assert len(list(pool.folder.glob("*.export"))) == 1


@pytest.mark.parametrize(
    ("size", "spares", "before", "joined"),
    [
        ("2-2", 1, MAIN, ""),
        ("2-3", 0, MAIN, ""),
        ("2-2", 1, "", MAIN),
        ("2-3", 0, "", "IS_MAIN = job.rank == 0"),
    ],
)
def test_a_program_that_has_read_its_rank_at_the_start(make, size, spares, before, joined):
    pool = start(
        make,
        size,
        steps=300,
        before=before,
        joined=joined,
        inside='Path(f"{host}.rank{job.rank}").touch(); time.sleep(not go.exists())',
        after=f"IS_MAIN and {EXPORT}",
    )
    pool.has(3 - spares, spares=spares)
    pool.signal(signal.SIGTERM, leaver := hosts_at(pool, "rank0")[0])
    pool.exit_code(leaver)
    exports_once(pool)


@pytest.mark.parametrize("code", [0, 143])
def test_a_handler_of_sigterm_does_not_cut_the_export(make, code):
    after = f'if job.rank == 0: wait_at("end"); {EXPORT}'
    pool = start(make, "2-4", steps=5, before=HANDLER.format(code), after=after)
    pool.signal_hosts(signal.SIGTERM, *hosts_at(pool, "end"))
    exports_once(pool)


def test_a_handler_that_exits_before_join_costs_only_its_machine(make):
    before = f'{HANDLER.format(143)}; wait_at("start" + os.environ["RANK"])'
    pool = start(make, "2-4", steps=5, before=before, after=f"job.rank or {EXPORT}")
    leaver = hosts_at(pool, "start0")[0]
    pool.status(lambda status: len(status.agents) == 3)
    pool.signal_hosts(signal.SIGTERM, leaver)
    pool.exit_code(leaver)
    exports_once(pool)
