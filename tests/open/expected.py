"""An expected failure that only the bug can cause. Any other assertion in its test must hold."""

import pytest


class StillOpen(Exception):
    pass


def open_bug(name):
    return pytest.mark.xfail(strict=True, reason=name, raises=StillOpen)


def expect(is_mended):
    if not is_mended:
        raise StillOpen
