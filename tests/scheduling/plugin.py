"""Starts the longest tests first, and each only when there is room. Records how each one went."""

import os
import tempfile
from pathlib import Path

import pytest

from . import results
from .gate import Gate
from .strain import Strain

_GATE, _STRAIN = pytest.StashKey[Gate](), pytest.StashKey[Strain]()
_SECONDS = results.read(results.TIMES)


def in_order(items, seconds, workers):
    """A test that the table lacks follows those that it has, and the quick tests fill the end."""
    items = sorted(items, key=lambda x: (-seconds.get(x.nodeid, 0), "slow" not in x.keywords))
    # xdist deals each worker two tests at first, so the second of each pair is a quick one.
    for at in range(1, min(2 * workers, len(items)), 2):
        items.insert(at, items.pop())
    return items


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    items[:] = in_order(items, _SECONDS, config.workerinput["workercount"])


def pytest_sessionstart(session):
    path = Path(tempfile.gettempdir(), f"pytest-gate-{os.getuid()}")
    session.stash[_GATE] = Gate(path, os.sched_getaffinity(0))


def pytest_sessionfinish(session):
    session.stash[_GATE].close()


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_protocol(item):
    item.session.stash[_GATE].wait(long=item.nodeid in _SECONDS)
    item.stash[_STRAIN] = Strain()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    report = yield
    if report.failed:
        report.sections.append(("The machine", item.stash[_STRAIN].describe()))
    return report


def pytest_runtest_logreport(report):
    """A run of all tests is too long to wait for its failures."""
    if report.failed and hasattr(report, "node"):
        print(f"\nFailed: {report.nodeid}\n{report.longreprtext[-3000:]}", flush=True)


def pytest_terminal_summary(terminalreporter, config):
    if hasattr(config, "workerinput"):
        return
    tests = {}
    for reports in terminalreporter.stats.values():
        for report in reports:
            if isinstance(report, pytest.TestReport | pytest.CollectReport):
                test = tests.setdefault(report.nodeid, {"seconds": 0, "skipped": None})
                test["seconds"] += getattr(report, "duration", 0)
                test.update(getattr(report, "user_properties", ()))
                if report.skipped and not hasattr(report, "wasxfail"):
                    test["skipped"] = report.longrepr[2].removeprefix("Skipped: ")
    results.write(config.rootpath / results.LATEST, tests)
