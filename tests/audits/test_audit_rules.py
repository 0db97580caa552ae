"""Who repeats which slots, and who is blamed for a difference."""

from collections import Counter

import pytest
from msgspec.structs import replace

from samestep.core.entries import (
    Audited,
    Commit,
    Doubt,
    Grounds,
    Machine,
    Opinion,
    StateSource,
    Timing,
    View,
)
from samestep.core.messages.audits import Audit
from samestep.protocol.audit_plan import pairs
from samestep.protocol.audit_record import AuditRecord
from samestep.protocol.layout import MachineLayout
from samestep.protocol.leader.integrity.verdicts import by_slot, has_passed, weigh
from samestep.system.hardware import hardware_id


def view_of(workers):
    machines = tuple(Machine(at, f"m{at}", each, f"m{at}") for at, each in enumerate(workers))
    return View(1, machines, 0, StateSource.LIVE, None, (), (), (), "", 0.0)


@pytest.mark.parametrize("workers", [[1, 1], [2, 2, 2], [1, 4, 2, 3], [1] * 7])
@pytest.mark.parametrize("slots", [1, 4, 7, 24, 37])
def test_every_slot_has_its_turn_and_never_on_its_own_machine(workers, slots):
    layout = MachineLayout(view_of(workers), 0, slots)
    turns = [list(pairs(layout, Audit(1, turn))) for turn in range(slots)]
    assert {slot for turn in turns for slot, _ in turn} == set(range(slots))
    for turn in turns:
        assert all(layout.place_of(slot) != place for slot, place in turn)
        if slots >= sum(workers):
            assert Counter(place for _, place in turn) <= Counter(dict(enumerate(workers)))
    thrice = {(slot, layout.place_of(slot)) for slot in range(slots)}
    thrice.update(pairs(layout, Audit(0, 5, is_whole=True, auditors=2)))
    assert len(thrice) == slots * min(len(workers), 3)


def test_workers_without_a_slot_are_the_first_to_audit():
    layout = MachineLayout(view_of([2, 2, 2, 2]), 0, 4)
    assert sorted(place for _, place in pairs(layout, Audit(1, 0))) == [2, 2, 3, 3]


def said(*slots):
    """For each slot, words such as "0ab": a machine, and its bits at each stage."""
    machines = view_of([1] * 9).machines
    return by_slot(
        (machines[int(word[0])], Opinion(slot, not at, dict(enumerate(map(ord, word[1:]), 1))))
        for slot, words in enumerate(slots)
        for at, word in enumerate(words.split())
    )


@pytest.mark.parametrize(
    ("before", "now", "blamed"),
    [
        (["0x 1a"], ["0x 1a 2a", "1b 2b 0y"], [0]),
        (["0a 1x"], ["0a 1a 2a"], [1]),
        (["0xy 1az"], ["0ab 1ab 2a"], [0]),
        (["0a 3x"], ["1a"], [3]),
        (["0ay 1az"], ["0ab 1ab 2ab"], []),  # Both had read a result that another slot spoilt.
        (["0x 1y"], ["0x 1y 2z"], "program"),
        (["0x 1a"], ["0x"], "program"),
        (["0x 1a"], ["0x 1a 2a", "1y 2b 3b"], "program"),
        (["0a 1x"], ["0a 1x 2x", "2y 3b 4b", "5c 6c 7c"], "program"),  # 1 and 2 err alike.
    ],
)
def test_a_machine_is_blamed_only_if_nothing_else_explains_the_difference(before, now, blamed):
    verdict = weigh(said(*now), said(*before))
    assert ("program" if verdict.blames_program else [x.id for x in verdict.outvoted]) == blamed


def test_an_agent_that_has_restarted_does_not_second_its_own_error():
    now = said("0x 1a 2a")
    now[0][0] = replace(now[0][0][0], id=9), now[0][0][1]
    verdict = weigh(now, said("0x 1a"))
    assert not verdict.blames_program and [each.id for each in verdict.outvoted] == [9]


@pytest.mark.parametrize("words", ["0a", "0a 0a", "0a 1b", "0a 1", "0abc 1a"])
def test_a_slot_passes_only_by_the_word_of_another_machine(words):
    assert has_passed(said("0ab 1a")[0]).id == 0 and has_passed(said(words)[0]) is None


def commit(step, passed=()):
    audited = Audited(0, passed=passed)
    return Commit(step, 2, 2, 7, 0, 0, None, b"", {}, Timing(), 0.0, audited=audited)


def test_a_machine_is_sound_only_up_to_its_last_32_audits():
    record, view = AuditRecord(), view_of([1, 1])
    record.apply(view)
    for step in range(400):
        record.apply(commit(step, (5, int(step > 200)) if step % 10 == 9 else ()))
    assert [*map(record.sound_at_of, view.machines), record.sound_at] == [89, 0, 0]


def host(name, hardware=""):
    return Machine(0, f"{name}:7400", 1, f"{name}:/run", hardware=hardware)


def record_of(*views, steps=1):
    """Each view commits so many steps, and audits every tenth."""
    record = AuditRecord()
    for number, machines in enumerate(views):
        record.apply(replace(view_of([]), machines=machines))
        for step in range(number * steps, (number + 1) * steps):
            record.apply(commit(step, (1,) * len(machines) if step % 10 == 9 else ()))
    return record


@pytest.mark.parametrize(
    ("was", "now", "sound_at"),
    [("", "", 0), ("x", "", 0), ("", "y", 0), ("x", "x", 0), ("x", "y", 2)],
)
def test_a_newcomer_has_the_doubt_of_all_that_have_left_unless_it_is_another(was, now, sound_at):
    stays, leaves, spare, new = host("a"), host("b", was), host("c", "z"), host("d", now)
    record = record_of((stays, leaves), (stays, spare), (stays, spare, new))
    assert record.sound_at_of(new) == sound_at


def test_a_name_on_other_hardware_is_a_newcomer():
    first, second = (host("a", "x"),), (host("a", "x"), host("b", "y"))
    record = record_of(first, second, (host("c", "z"), host("b", "x")))
    assert [record.sound_at_of(x) for x in (host("c", "z"), host("b", "x"))] == [2, 0]


@pytest.mark.parametrize(("steps", "sound_at"), [(50, 0), (310, 309), (320, 329)])
def test_a_newcomer_works_its_doubt_off_by_audits(steps, sound_at):
    record = record_of((host("a"), host("b")), (host("a"), host("c")), steps=steps)
    assert record.sound_at_of(host("c")) == record.sound_at_of(host("a")) == sound_at


@pytest.mark.parametrize(("hardware", "marks"), [(None, {489}), ("", {89, 489})])
def test_a_ledger_of_version_0_6_keeps_only_the_checkpoints_that_it_kept(hardware, marks):
    a, b, c, d = (host(name, hardware) for name in "abcd")
    record = record_of((a, b), (a, c), steps=400)
    record.apply(replace(view_of([]), machines=(a, c, d)))
    assert record.marks(by_home=False) == marks and record.sound_at_of(d) == 89


@pytest.mark.parametrize(
    ("processor", "is_known"),
    [("flags : fpu sse", True), ("flags : fpu hypervisor", False), ("Features : fp", False)],
)
def test_only_a_physical_host_has_a_hardware_id(tmp_path, processor, is_known):
    (tmp_path / "proc").mkdir()
    (tmp_path / "proc/cpuinfo").write_text(processor)
    assert not hardware_id(tmp_path)
    (folder := tmp_path / "sys/class/dmi/id").mkdir(parents=True)
    ids = set()
    for uuid in "12":
        (folder / "product_uuid").write_text(uuid)
        ids.add(hardware_id(tmp_path))
    assert len(ids - {""}) == 2 * is_known


@pytest.mark.parametrize(("digest", "checked"), [(7, [0, 1, 2, 500, 1000]), (8, [*range(1100)])])
def test_only_false_alarms_are_rationed(digest, checked):
    record, steps = AuditRecord(), []
    for step in range(1100):
        if record.may_raise(Grounds.NOT_FINITE):
            steps.append(step)
            record.apply(Doubt(step, Grounds.NOT_FINITE, digest, 0.0))
        record.apply(commit(step))
    assert steps == checked and record.may_raise(Grounds.SPIKE)
