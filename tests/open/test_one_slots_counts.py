"""A pass acts on a count that only slot 0 has added to, and no check sees it."""

import pytest

from tests.pytorch.test_reductions import PROGRAM

pytestmark = pytest.mark.slow


@pytest.mark.xfail(reason="expert-counts-from-one-slot-rest", raises=AssertionError, strict=True)
@pytest.mark.parametrize("count", ["held", "dict(model.named_buffers())['1.load']"])
def test_a_count_that_is_never_cleared_is_named_however_it_is_read(shell, count):
    use = f"model[0].bias.data -= 0.001 * {count}"
    parts = {"before": "held = layer.load", "forward": "pass", "hook": "pass", "slots": 4}
    (shell.folder / "train.py").write_text(PROGRAM.format(**parts, use=use))
    shell.run("run", "--dir", "run", "train.py", code=2)
