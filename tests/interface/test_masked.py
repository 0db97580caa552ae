"""What a masked array hides never reaches a result."""

import pytest

from tests.interface.small_jobs import result, run, write

pytestmark = pytest.mark.slow


def test_masked_elements_add_nothing_to_a_sum(shell):
    values = "np.ma.masked_invalid([1.0 if part.slot else np.nan, 1.0])"
    write(shell, before=f"gradient = lambda part: {{'g': {values}}}")
    assert result(run(shell)) == 9


def test_another_operation_refuses_them(shell):
    body = """
        def body(step):
            for part in step.parts:
                part.contribute("top", np.ma.masked_greater([-1.0, 9.0], 0), op="max")
    """
    write(shell, before=body)
    script = shell.folder / "train.py"
    script.write_text(script.read_text().replace("map_reduce(gradient)", "steps(body)"))
    assert "'top' has masked elements" in run(shell, code=2).err
