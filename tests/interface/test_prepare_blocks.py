"""`prepare` on a corpus that is decoded a block at a time."""

import textwrap

import numpy as np
import pytest

from tests.interface import small_jobs

pytestmark = pytest.mark.slow


def write_program(shell, text):
    (shell.folder / "train.py").write_text(textwrap.dedent(text))


def test_preparers_do_not_read_the_same_blocks_in_every_step(shell):
    pa = pytest.importorskip("pyarrow")
    parquet = pytest.importorskip("pyarrow.parquet")
    letters = np.random.default_rng(0).integers(97, 123, (64_000, 1000), dtype=np.uint8)
    table = pa.table({"text": letters.view("S1000").ravel()})
    parquet.write_table(table, shell.folder / "a.parquet", row_group_size=1000)
    shell.run("index", "a.parquet", "-o", "a.json")
    write_program(
        shell,
        """
        import samestep

        def read_so_far():
            with open("/proc/self/io") as counts:
                return int(counts.readline().split()[1])

        def prepare(part):
            before = read_so_far()
            assert part.records
            return read_so_far() - before

        state = {"read": 0}
        with samestep.join("a.json", seed=1, global_batch=256, steps=30, state=state) as job:
            for _, total in job.map_reduce(lambda part: {"read": part.prepared}, prepare=prepare):
                state["read"] += int(total["read"])
        print("RESULT", state["read"])
        """,
    )
    # Each of the two preparers may read a block once to decode it, and once for its checksum.
    assert small_jobs.result(small_jobs.run(shell, workers=1)) < 6 * letters.nbytes
