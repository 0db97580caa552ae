"""A pool keeps its promises, and the checker can tell when it does not.

Nothing here depends on the host's speed. `python -m tests.promises.sweep` has the rest.
"""

import pytest
from msgspec.structs import replace

from . import pool_check, records
from .records import Answered, Began, Entered, Loaded, Normed, Read, Spell, Updated
from .test_promises import falsified, namespaces, run_module  # noqa: F401

pytestmark = [pytest.mark.slow, pytest.mark.usefixtures("namespaces")]


def keeps_every_promise(*arguments):
    done = run_module("tests.promises.pool", *arguments)
    assert done.returncode == 0, done.stdout + done.stderr


def test_a_sharded_pool_keeps_its_promises_through_a_storm():
    keeps_every_promise("--seed", 1, "--only", "storms", "--seconds", 1)


def twice(files):
    """Each worker begins every step again."""
    return {
        who: [copy for e in events for copy in [e] * (1 + isinstance(e, Entered))]
        for who, events in files.items()
    }


def with_proofs(files):
    """Each worker computes slot 0 once more in each step at which some worker began."""
    firsts = {next((e.step for e in x if type(e) is Entered), 0) for x in files.values()}

    def with_proof(event):
        yield event
        if type(event) in (Entered, Began) and event.step in firsts:
            yield replace(event, rank=0, held=[0]) if type(event) is Began else event

    return {who: [x for e in events for x in with_proof(e)] for who, events in files.items()}


def changed(files, kind, **values):
    return {
        who: [replace(e, **values) if type(e) is kind else e for e in events]
        for who, events in files.items()
    }


def without(files, is_dropped):
    return {who: [e for e in events if not is_dropped(e)] for who, events in files.items()}


def test_a_notice_costs_a_pool_with_its_own_coordinators_no_retry():
    keeps_every_promise("--seed", 2, "--only", "notices", "--own", "--seconds", 1)


def test_a_notice_costs_no_retry_and_a_falsified_record_is_noticed(tmp_path):
    keeps_every_promise("--seed", 2, "--only", "notices", "--seconds", 1, "--dir", tmp_path / "run")
    files = records.load(tmp_path / "run/records")
    spells = [e.kind for events in files.values() for e in events if type(e) is Spell]
    assert spells == ["arrival", "notice"]
    for rule, false in [
        ("once", falsified(files, Read, lambda e: replace(e, ids=[e.ids[1], *e.ids[1:]]))),
        ("sums", falsified(files, Updated, lambda e: replace(e, sum="0"))),
        ("sums", falsified(files, Normed, lambda e: replace(e, value=e.value * (1 + 1e-15)))),
        ("pieces", falsified(files, Updated, lambda e: replace(e, before=e.after))),
        ("pieces", without(files, lambda e: type(e) is Updated and e.name == "bias")),
        ("kept", falsified(files, Loaded, lambda e: replace(e, state=None))),
        (
            "not lost",
            falsified(files, Answered, lambda e: replace(e, asked=2e9, committed_steps=1)),
        ),
        ("first", changed(files, records.Joined, state="0")),
        ("carried", files | {"keeper": [records.Carried(1, 0, records.fingerprint([0]))]}),
        ("copies", changed(files, Updated, machine="one")),
        ("blame", changed(files, Answered, suspects=("one",))),
        ("smooth", twice(files)),
        ("smooth", with_proofs(files)),
        ("no replay", changed(files, Began, replayed=True)),
    ]:
        assert rule in dict(pool_check.verdicts(false))
