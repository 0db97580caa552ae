"""What a pass leaves in a library is neither restored nor named."""

from tests.open.expected import expect, open_bug
from tests.state.test_restored_data import program

__all__ = ["program"]


@open_bug("guarded-call-taken-for-harmless")
def test_a_setting_with_no_setters_name_is_named_as_lost(program):
    inside = "if not x: x = [mimetypes.add_type('text/plain', '.txt')]"
    unbroken = program.write("import mimetypes; x = None", inside).run()
    expect(program.run(unbroken, 3).carried.lost)
