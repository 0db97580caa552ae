"""Starts the longest tests first, and each only when there is room. Records how each one went."""

import gc
import hashlib
import os
import re
import shutil
import tempfile
from pathlib import Path

import pytest

from . import remains, results
from .gate import Gate
from .strain import Strain

_GATE, _STRAIN = pytest.StashKey[Gate](), pytest.StashKey[Strain]()
_CPU_S, _FOLDER, _FAILURES = (pytest.StashKey() for _ in range(3))
_SECONDS = results.read(results.TIMES)
# A planted bug that a late seed caught is a rare one, and may have to be searched for again.
_EXPECTED = {name: seed // 10 for name, seed in results.read(results.SEEDS).items()} | _SECONDS


def pytest_addoption(parser):
    parser.addoption("--results", type=Path, required=True, help="a folder for what the run leaves")


def in_order(items, seconds, workers):
    """A test that the table lacks follows those that it has, and the quick tests fill the end."""
    items = sorted(items, key=lambda x: (-seconds.get(x.nodeid, 0), "slow" not in x.keywords))
    # xdist deals each worker two tests at first, so the second of each pair is a quick one.
    for at in range(1, min(2 * workers, len(items)), 2):
        items.insert(at, items.pop())
    return items


@pytest.hookimpl(wrapper=True)
def pytest_collection():
    """The tests' imports make millions of objects, and little garbage."""
    gc.disable()
    try:
        return (yield)
    finally:
        gc.freeze()
        gc.unfreeze()  # So they are in the oldest generation.
        gc.enable()


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    items[:] = in_order(items, _EXPECTED, config.workerinput["workercount"])


def pytest_sessionstart(session):
    if hasattr(session.config, "workerinput"):
        path = Path(tempfile.gettempdir(), f"pytest-gate-{os.getuid()}")
        session.stash[_GATE] = gate = Gate(path, os.sched_getaffinity(0))
        session.config.add_cleanup(gate.close)
    else:
        shutil.rmtree(_failures(session.config), ignore_errors=True)


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_protocol(item):
    item.session.stash[_GATE].wait(long=item.nodeid in _SECONDS)
    item.stash[_STRAIN], item.stash[_CPU_S], item.stash[_FAILURES] = Strain(), _cpu_seconds(), []


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    report = yield
    if report.when == "setup":
        item.stash[_FOLDER] = getattr(item, "funcargs", {}).get("tmp_path")
    if report.failed:
        report.sections.append(("The machine", item.stash[_STRAIN].describe()))
        item.stash[_FAILURES] += [report.longreprtext, *(text for _, text in report.sections)]
    if report.when == "teardown":
        report.user_properties.append(("cpu", round(_cpu_seconds() - item.stash[_CPU_S], 2)))
        report.remains = _keep_remains(item) if item.stash[_FAILURES] else ""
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
                if verdicts := getattr(report, "verdicts", None):
                    test["verdicts"] = verdicts
                if report.skipped and not hasattr(report, "wasxfail"):
                    test["skipped"] = report.longrepr[2].removeprefix("Skipped: ")
                if getattr(report, "remains", ""):
                    terminalreporter.section(f"Left by {report.nodeid}", "-")
                    terminalreporter.line(report.remains)
    results.write(config.rootpath / config.option.results / results.NAME, tests)


def _cpu_seconds():
    """With that of the processes that have been waited for. Orphans are missed."""
    return sum(os.times()[:4])


def _failures(config):
    return config.rootpath / config.option.results / "failures"


def _keep_remains(item):
    """Call after the teardown, when the test's processes have ended and its mounts are gone."""
    failures, text = _failures(item.config), "\n".join([item.nodeid, *item.stash[_FAILURES]])
    if len(list(failures.glob("*"))) >= remains.MOST_TESTS:
        return ""
    mark = hashlib.sha256(item.nodeid.encode()).hexdigest()[:6]
    folder = failures / f"{re.sub(r'[^A-Za-z0-9]+', '_', item.name)[:100]}-{mark}"
    base = item.config._tmp_path_factory.getbasetemp()
    folders = remains.folders_named(text, base, item.config.rootpath)
    try:
        folder.mkdir(parents=True, exist_ok=True)
        (folder / "failure.txt").write_text(text[: remains.LOG_BYTES], errors="replace")
        copies = remains.keep((folders | {item.stash[_FOLDER]}) - {None}, folder)
        return f"{remains.describe(copies, folder)}{len(copies)} files are kept in {folder}"
    except OSError as error:  # It would end the whole run.
        return f"Its files could not be kept: {error}"
