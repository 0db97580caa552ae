"""Fails a test whose program has a worse verdict than the record's, even an expected failure."""

import sys
from collections import defaultdict

import pytest

from tests.ratchet import verdicts

RECORDED_ON = 3, 11  # Later Pythons show other things of a frame.


def pytest_addoption(parser):
    parser.addoption(
        "--ratchet",
        choices=("whole", "only", "record"),
        help="whole: also fail if no test ran some recorded program. only: the same, and leave out "
        "the other tests. record: print the verdicts to build/verdicts.txt",
    )


def pytest_configure(config):
    if sys.version_info[:2] == RECORDED_ON:
        config.pluginmanager.register(Ratchet(config))


class Ratchet:
    samestep_scratch = True

    def __init__(self, config):
        self._config, self._mode = config, config.getoption("ratchet")
        self._record, self._seen = verdicts.read_record(), defaultdict(dict)
        self._dropped = []

    def pytest_collection_modifyitems(self, items):
        if self._mode == "only":
            names = {test for each in self._record.values() for test in each.values()}
            wanted = (x for x in items if x.originalname in names or "program" in x.fixturenames)
            items[:] = [each for each in wanted if "[script" not in each.name]

    @pytest.hookimpl(wrapper=True, tryfirst=True)
    def pytest_runtest_makereport(self, item, call):
        report = yield
        if call.when == "call":
            folder = str(item.funcargs.get("tmp_path", "\0"))
            report.verdicts = verdicts.take(folder, hasattr(report, "wasxfail"))
            objections = verdicts.objections(self._record, report.verdicts)
            if objections and not report.failed:
                vars(report).pop("wasxfail", None)
                report.outcome, report.longrepr = "failed", "\n".join(objections)
            elif objections:
                report.sections.append(("The ratchet", "\n".join(objections)))
        return report

    def pytest_runtest_logreport(self, report):
        for program, verdict in getattr(report, "verdicts", {}).items():
            self._seen[program][verdict] = report.nodeid.partition("[")[0].rpartition("::")[2]

    def pytest_sessionfinish(self, session):
        if not self._mode or hasattr(self._config, "workerinput"):
            return
        if self._mode == "record":
            rows = ((test, key, x) for key, each in self._seen.items() for x, test in each.items())
            (path := self._config.rootpath / "build" / "verdicts.txt").parent.mkdir(exist_ok=True)
            path.write_text("".join(f"{key} {x} {test}\n" for test, key, x in sorted(rows)))
            return
        self._dropped = verdicts.dropped(self._record, {k: set(x) for k, x in self._seen.items()})
        if self._dropped and not session.exitstatus:
            session.exitstatus = pytest.ExitCode.TESTS_FAILED

    def pytest_terminal_summary(self, terminalreporter):
        for line in self._dropped[:50]:
            terminalreporter.write_line(f"FAILED ratchet: {line}", red=True)
