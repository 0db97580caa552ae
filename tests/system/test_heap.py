"""An agent's heap is trimmed after a burst, and not for what comes and goes in every step."""

from samestep.agent import heap


def test_only_a_heap_that_has_grown_much_is_trimmed(monkeypatch):
    assert heap._private_bytes() > 1 << 20
    tended, trims = heap.Heap(), []
    monkeypatch.setattr(heap, "trim_heap", lambda: trims.append(mib))
    monkeypatch.setattr(heap, "_private_bytes", lambda: mib << 20)
    for mib in 60, 40, 100, 300, 200, 45:  # noqa: B007
        tended.tend()
    assert trims == [300, 200]
