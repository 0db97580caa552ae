"""Ledgers are written here entry by entry, so that each can have one planted flaw."""

import json
import shutil
import sqlite3
from contextlib import closing

import numpy as np
import pytest
import typer
from msgspec.structs import replace

from samestep.cli.verify import verify
from samestep.core import entries
from samestep.core.entries import (
    Checkpoint,
    Commit,
    Fork,
    Halt,
    Machine,
    Settings,
    Start,
    StateSource,
    Timing,
    View,
)
from samestep.core.errors import Exit
from samestep.core.order.order import ORDER_VERSION
from samestep.core.order.shuffle import FullShuffle
from samestep.core.order.steps import BatchSchedule
from samestep.launcher.renumber import mark_host
from samestep.protocol.consensus import Block, Outline, Write
from samestep.protocol.consensus.lineage import digests_of
from samestep.storage.archive import Archive, Segment
from samestep.storage.checkpoints import Checkpoints
from samestep.storage.ledger import DATABASE, Ledger


def story(steps=20, records=61, batch=8, salt=0):
    settings = Settings("ids", 3, ((0, batch),), 4, ORDER_VERSION, False)
    told = [
        View(
            1,
            (Machine(1, "a:1", 2, "a"),),
            0,
            StateSource.FRESH,
            None,
            (),
            (),
            (),
            "the job started",
            0.0,
        ),
        Start(settings, steps, "", ("job.py",), "/", {}, ((records, 1.0, False),)),
    ]
    chain = 0
    for step in range(steps):
        chain = entries.chained(chain, step, step + salt)
        told.append(Commit(step, 4, 4, step + salt, chain, 0, None, b"", {}, Timing(), 0.0))
    return told


def store(folder, told, term=1):
    payloads = [entries.encode(entry) for entry in told]
    outline = Outline(((term, 0),), len(payloads))
    with closing(Ledger(folder, coordinators=3)) as ledger:
        ledger.write([Write(term, outline, True, Block(term, 0, payloads))])


@pytest.fixture
def failures(tmp_path, capsys):
    def failures(**options):
        with pytest.raises(typer.Exit) as left:
            verify(tmp_path, json=True, **options)
        found = json.loads(capsys.readouterr().out)
        assert left.value.exit_code == (not found["ok"])
        checks = found["checks"].items()
        return {name: check["detail"] for name, check in checks if check["result"] == "failed"}

    return failures


def test_a_lagging_copy_and_a_deposed_leaders_last_entry_are_sound(tmp_path, failures):
    told = story()
    store(tmp_path / "coordinator-0", told, term=2)
    store(tmp_path / "coordinator-1", told[:9], term=2)
    store(tmp_path / "coordinator-2", [*told[:9], replace(told[0], number=2)])
    assert failures() == {}


@pytest.mark.parametrize(
    ("tamper", "words"),
    [
        (lambda told: told[:9] + told[10:], "step 8 is committed out of turn"),
        (lambda told: told[:10] + told[9:], "step 7 is committed out of turn"),
        (lambda told: [*told[:9], replace(told[9], digest=99), *told[10:]], "chain of digests"),
        (lambda told: [*told[:9], replace(told[9], slots=5), *told[10:]], "it has 5 slots"),
        (lambda told: [told[0], replace(told[1], limit=9), *told[2:]], "outside the job's steps"),
        (lambda told: [*told[:9], Fork("p", 7, ((8, 9),), 0.0), *told[9:]], "skipped step has"),
        (lambda told: [*told[:-1], replace(told[-1], scalars={0: 1})], "a result has no key"),
        (lambda told: [*told, Checkpoint(21, 0, 0.0)], "lies ahead"),
        (
            lambda told: [*told, replace(told[1], settings=replace(told[1].settings, seed=4))],
            "settings change",
        ),
    ],
)
def test_a_tampered_ledger_with_good_checksums_fails(tmp_path, failures, tamper, words):
    store(tmp_path / "coordinator-0", tamper(story()))
    assert words in failures()["chain"]


def test_copies_that_are_each_sound_must_agree(tmp_path, failures):
    store(tmp_path / "coordinator-0", story())
    store(tmp_path / "coordinator-1", story(salt=1))
    assert "differ at entry 2" in failures()["copies"]


@pytest.mark.parametrize("damage", ["row", "cut", "gone"])
def test_one_damaged_copy_of_three_fails(tmp_path, failures, damage):
    for number in range(3):
        store(tmp_path / f"coordinator-{number}", story())
    path = tmp_path / "coordinator-1" / DATABASE
    if damage == "row":
        with closing(sqlite3.connect(path)) as database, database:
            database.execute("UPDATE entries SET payload = x'00' WHERE number = 5")
    elif damage == "cut":
        path.write_bytes(path.read_bytes()[:1500])
    else:
        path.unlink()
    assert list(found := failures()) == ["copies"]
    assert "coordinator-1" in found["copies"]


@pytest.mark.parametrize(
    ("empty", "is_lost"), [("0", False), ("2", True), ("2-former0", False), ("3", False)]
)
def test_a_folder_with_no_ledger_fails_only_if_its_seat_is_here(tmp_path, failures, empty, is_lost):
    (tmp_path / "run.json").write_text(json.dumps({"coordinators": ["a:1", "b:2", "b:3"]}))
    store(tmp_path / "coordinator-1", story())
    mark_host(tmp_path / f"coordinator-{empty}", "b")
    assert list(failures()) == ["copies"] * is_lost


@pytest.mark.parametrize("code", [Exit.STOPPED, Exit.FAILED])
@pytest.mark.parametrize("kept", [0, -2, -1])
def test_the_shared_history_of_a_stopped_job_must_have_every_commit(tmp_path, failures, kept, code):
    (tmp_path / "run.json").write_text(json.dumps({"checkpoint_dir": "shared"}))
    (shared := tmp_path / "shared").mkdir()
    view, *steps = story()
    told = [replace(view, shared=str(shared)), *steps, Halt(code, "it ended", (), 0.0)]
    store(tmp_path / "coordinator-0", told)
    if saved := [entries.encode(each) for each in told[:kept]]:
        Archive(shared).write(Segment(0, len(saved), digests_of(saved)[-1]), saved)
    if code is Exit.STOPPED and kept != -1:
        assert f"{shared}/history lacks" in failures()["copies"]
    else:
        assert failures() == {}


def test_a_ledger_that_was_rolled_back_behind_a_checkpoint_fails(tmp_path, failures):
    (tmp_path / "secret").touch()
    store(tmp_path / "coordinator-0", story()[:12])
    Checkpoints([tmp_path / "agent-0" / "checkpoints"]).save(20, np.zeros(8, np.uint8), job=1)
    assert "has lost its last steps" in failures()["checkpoints"]


def test_a_damaged_or_lost_checkpoint_fails(tmp_path, failures):
    digest = Checkpoints([tmp_path]).save(20, np.arange(3_000_001).astype(np.uint8), job=1)
    told = [*story(), Checkpoint(20, digest, 0.0)]
    Archive(tmp_path).create([entries.encode(entry) for entry in told])
    assert failures() == {}
    (path,) = tmp_path.glob("step-*")
    path.write_bytes(path.read_bytes()[:-1] + b"!")
    assert "does not have the digest" in failures()["checkpoints"]
    path.unlink()
    assert "of step 20, is missing" in failures()["checkpoints"]


@pytest.mark.parametrize(
    ("records", "owner", "method", "bug", "words"),
    [
        (61, FullShuffle, "record_at", lambda _, places, __: places // 2, "a record twice"),
        (10**9, FullShuffle, "record_at", lambda _, places, __: places // 2, "does not lead back"),
        (
            61,
            BatchSchedule,
            "_cursor",
            lambda _, __, step: (step // 7, step % 7 * 8),
            "take 56 of 61",
        ),
    ],
)
def test_a_broken_order_fails(tmp_path, failures, monkeypatch, records, owner, method, bug, words):
    store(tmp_path / "coordinator-0", story(records=records))
    monkeypatch.setattr(owner, method, bug)
    assert words in failures()["coverage"]


@pytest.mark.slow
def test_the_target_size_is_verified_and_taken_up_by_new_coordinators(shell):
    told = story(120_000, 3_200_000_000, 26_667)
    Archive(shell.folder / "shared").create([entries.encode(entry) for entry in told])
    offline = shell.run("verify", "--dir", "shared", "--json").json
    assert "whole epochs: 1;" in offline["checks"]["coverage"]["detail"]
    addresses = [shell.address() for _ in range(3)]
    job = "--coordinators", ",".join(addresses)
    shell.environment["SAMESTEP_SECRET"] = shell.secret
    coordinators = [
        shell.start("coordinator", *job, "--listen", each, "--dir", n, "--checkpoint-dir", "shared")
        for n, each in enumerate(addresses)
    ]
    assert shell.run("status", *job, "--json", "--timeout", 60).json["committed_steps"] == 120_000
    shutil.rmtree(shell.folder / "shared")
    live = shell.run("verify", *job, "--json").json
    assert (live["digest"], live["committed_steps"]) == (offline["digest"], 120_000)
    assert live["checks"]["copies"]["detail"].startswith("3 read")
    assert live["checks"]["checkpoints"]["result"] == "unchecked"
    for coordinator in coordinators[:2]:
        coordinator.process.kill()
        coordinator.process.wait()
    assert "no majority" in shell.run("verify", *job, "--timeout", 1, code=69).err
    coordinators[2].process.kill()
    coordinators[2].process.wait()
