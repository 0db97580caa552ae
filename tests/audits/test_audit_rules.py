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
from tests.open.expected import expect, open_bug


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


@pytest.mark.parametrize(
    ("name", "ip", "sound_at"),
    [("a", "1", 89), ("a", "1{}", 89), ("a{}", "1", 89), ("a{}", "1{}", 89)],
)
def test_a_machine_with_a_new_home_keeps_the_audits_of_its_host(name, ip, sound_at):
    record, other = AuditRecord(), Machine(1, "2:7400", 1, "b:/run")
    for step in range(400):
        if step % 50 == 0:
            machine = Machine(0, f"{ip}:7400".format(step), 1, f"{name}:/{step}".format(step))
            record.apply(replace(view_of([]), machines=(machine, other)))
        record.apply(commit(step, (5, 5) if step % 10 == 9 else ()))
    assert (record.sound_at_of(machine), record.sound_at_of(other)) == (sound_at, 89)


@open_bug("new-host-forgets-steps-in-doubt")
def test_a_machine_that_returns_after_its_place_was_filled_keeps_its_steps_in_doubt():
    stays, leaves, spare, back = (Machine(x, f"{x}:7400", 1, f"{x}:/run") for x in range(4))
    record = AuditRecord()
    for step, machines in enumerate([(stays, leaves), (stays, spare), (stays, spare, back)]):
        record.apply(replace(view_of([]), machines=machines))
        record.apply(commit(step))
    assert record.sound_at_of(spare) == 0
    expect(record.sound_at_of(back) == 0)


@pytest.mark.parametrize(("digest", "checked"), [(7, [0, 1, 2, 500, 1000]), (8, [*range(1100)])])
def test_only_false_alarms_are_rationed(digest, checked):
    record, steps = AuditRecord(), []
    for step in range(1100):
        if record.may_raise(Grounds.NOT_FINITE):
            steps.append(step)
            record.apply(Doubt(step, Grounds.NOT_FINITE, digest, 0.0))
        record.apply(commit(step))
    assert steps == checked and record.may_raise(Grounds.SPIKE)
