"""An array that lies in a file is refused only where workers would update the same pages."""

import numpy as np
import pytest

from samestep.core.errors import UsageError
from samestep.state.state import State


def worker(path, mode):
    if not path.exists():
        np.save(path, np.zeros(4))
    state = State({"table": np.asarray(np.load(path, mmap_mode=mode))[1:], "count": np.zeros(1)})
    state.begin_loop()
    return state


def update(state, key):
    state.values[key] += 1
    state.check()
    return state.values[key][0]


def test_workers_may_read_one_file_but_not_update_it(tmp_path):
    workers = [worker(tmp_path / "one table.npy", "r+") for _ in range(2)]
    assert [update(each, "count") for each in workers] == [1, 1]
    for each in workers:
        with pytest.raises(UsageError, match=r"'table' lies in .*one table\.npy"):
            update(each, "table")


@pytest.mark.parametrize(("names", "mode"), [("aa", "c"), ("ab", "r+")])
def test_workers_may_update_private_pages_or_files_of_their_own(tmp_path, names, mode):
    workers = [worker(tmp_path / f"{name}.npy", mode) for name in names]
    assert [update(each, "table") for each in workers] == [1, 1]
