"""A library's object in a container of over 1,000 items is restored if a pass changes it."""

import pytest

from tests.state.test_restored_data import program

__all__ = ["program"]

HEADERS = "from wsgiref.headers import Headers; x = [Headers() for _ in range(1100)]"
READER = """
import mmap
class Reader:
    def __init__(self): self.name, self.handle, self.total = "a", None, None
    def read(self):
        self.handle = self.handle or mmap.mmap(-1, 8)
        return self.handle[0]
    def add(self, n): self.total = (self.total or 0) + n
"""


@pytest.fixture
def readers(tmp_path, monkeypatch):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "long_list_readers.py").write_text(READER)
    monkeypatch.syspath_prepend(folder)
    return "from long_list_readers import Reader; x = {k: Reader() for k in range(1100)}"


def resumed(program, before, inside):
    unbroken = program.write(before, inside).run()
    run = program.run(unbroken, 3)
    assert not run.carried.lost and run.seen[8] == unbroken.seen[8]
    return run


def test_one_that_a_pass_changes_is_restored(program):
    inside = "x[500].add_header('a', 'b'); see(len(x[500]))"
    assert resumed(program, HEADERS, inside).seen[8] == ["(9,)"]


def test_so_is_an_attribute_that_began_as_none(program, readers):
    assert resumed(program, readers, "x[500].add(n); see(x[500].total)").seen[8] == ["(36,)"]


def test_one_that_only_opens_a_handle_carries_nothing(program, readers):
    assert not resumed(program, readers, "see(x[n].read())").carried.names


@pytest.mark.parametrize(
    ("item", "use"),
    [
        ("ctypes.CDLL(None)", "x[n].abs(-1)"),
        ("uuid.UUID(int=k)", "str(x[n])"),
        ("ipaddress.ip_network(k)", "str(x[n].broadcast_address)"),
    ],
)
def test_nor_does_one_that_is_only_read(program, item, use):
    before = f"import ctypes, ipaddress, uuid; x = [{item} for k in range(1100)]"
    assert not resumed(program, before, f"see({use})").carried.names
