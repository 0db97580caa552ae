"""A checkpoint of version 0.5 does not say all that it lacks."""

from tests.open.expected import expect, open_bug
from tests.state.test_restored_data import HELD, program

__all__ = ["program"]


@open_bug("releases-partial-checkpoint-trusted")
def test_what_a_comprehension_had_gathered_is_named(program):
    unbroken = program.write("", "see([n for n in steps])", "_ in [0]", HELD).run()
    expect(program.run(unbroken, 3, saved=[b""]).carried.lost)
