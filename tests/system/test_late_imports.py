"""Two watchers of imports do not ask each other for ever."""

import sys
from contextlib import contextmanager
from importlib import import_module

from samestep.state.outside.modules import ImportWatch
from samestep.system.late_imports import around_import


class Told(list):
    def note(self, name, module):
        self.append(name)

    @contextmanager
    def around(self):
        yield
        self.append("around")


def test_both_see_an_import(tmp_path, monkeypatch):
    (tmp_path / "watched_twice.py").touch()
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "meta_path", list(sys.meta_path))
    around_import("watched_twice", (told := Told()).around)
    ImportWatch(told.note)
    import_module("watched_twice")
    del sys.modules["watched_twice"]
    assert told == ["around", "watched_twice"]
