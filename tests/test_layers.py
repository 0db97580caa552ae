"""The house rules on imports, checked on the source of every module."""

import ast
from graphlib import CycleError, TopologicalSorter
from pathlib import Path

import pytest

SOURCE = Path(__file__).parents[1] / "src" / "samestep"

# A layer may import those with a lower number. The three roles share one, so none imports another.
LAYERS = {
    "core": 0,
    "protocol": 1,
    "system": 2,
    "device": 2,
    "data": 3,
    "state": 3,
    "transport": 3,
    "storage": 4,
    "coordinator": 5,
    "agent": 5,
    "worker": 5,
    "client": 6,
    "torch": 6,
    "transformers": 7,
    "launcher": 7,
    "postmortem": 8,
    "cli": 9,
}
IMPURE = (
    *("asyncio", "concurrent", "multiprocessing", "select", "selectors", "socket", "uvloop"),
    *("datetime", "time", "threading", "queue", "signal", "subprocess", "os", "sqlite3"),
    *("random", "secrets", "uuid", "numpy.random"),
)
HARMLESS = {"random.Random"}  # The type of a generator that the caller passes in.
PICKLES = (
    *("pickle", "_pickle", "cloudpickle", "dill", "marshal", "shelve", "torch.load", "torch.save"),
    *("multiprocessing.Pool", "multiprocessing.Queue", "concurrent.futures.ProcessPoolExecutor"),
)


def names_used(text):
    """Each dotted name that the code imports, or reaches through an imported module."""
    nodes = list(ast.walk(ast.parse(text)))
    modules = {}
    for node in nodes:
        if isinstance(node, ast.Import):
            modules |= {alias.asname or alias.name: alias.name for alias in node.names}
        elif isinstance(node, ast.ImportFrom):
            assert not node.level, "imports are absolute"
            yield from (f"{node.module}.{alias.name}" for alias in node.names)
    yield from modules.values()
    for node in nodes:
        if isinstance(node, ast.Attribute) and getattr(node.value, "id", None) in modules:
            yield f"{modules[node.value.id]}.{node.attr}"


def within(name, packages):
    return any(f"{name}.".startswith(f"{package}.") for package in packages)


def layer_of(path):
    return path.relative_to(SOURCE).parts[0].removesuffix(".py")


def breaches(layer, text):
    banned = PICKLES + (IMPURE if layer in ("core", "protocol") else ())
    banned += () if layer == "cli" else ("typer",)
    names = set(names_used(text)) - HARMLESS
    found = {name for name in names if within(name, banned)}
    if layer in LAYERS:
        below = [f"samestep.{other}" for other in LAYERS if LAYERS[other] < LAYERS[layer]]
        own = {name for name in names if name.startswith("samestep.")}
        found |= {name for name in own if not within(name, [*below, f"samestep.{layer}"])}
    return found


def require_no_cycle(texts):
    """An import inside a function counts, and so does one that only a type checker makes."""
    imports = {
        module: {name if name in texts else name.rpartition(".")[0] for name in names_used(text)}
        for module, text in texts.items()
    }
    TopologicalSorter(imports).prepare()


def test_every_module_keeps_the_rules():
    found = {
        str(path.relative_to(SOURCE)): breaches(layer_of(path), path.read_text())
        for path in SOURCE.rglob("*.py")
    }
    assert "core/entries.py" in found
    assert {path: names for path, names in found.items() if names} == {}


def test_no_modules_import_each_other():
    texts = {
        ".".join(path.relative_to(SOURCE.parent).with_suffix("").parts): path.read_text()
        for path in SOURCE.rglob("*.py")
    }
    require_no_cycle({name.removesuffix(".__init__"): text for name, text in texts.items()})


def test_a_planted_cycle_is_found():
    texts = {"p.a": "from p import b", "p.b": "import p.c", "p.c": "def f():\n from p.a import A"}
    with pytest.raises(CycleError):
        require_no_cycle(texts)


def test_every_package_is_a_layer():
    found = {layer_of(path) for path in SOURCE.rglob("*.py")}
    assert found == {*LAYERS, "__init__", "__main__"}


@pytest.mark.parametrize(
    ("layer", "text"),
    [
        ("core", "from samestep.protocol import history"),
        ("agent", "def late():\n    import samestep.worker.job"),
        ("data", "from samestep import join"),
        ("launcher", "from samestep.cli.options import Json"),
        ("postmortem", "import typer"),
        ("protocol", "import time"),
        ("protocol", "from random import random"),
        ("core", "import numpy as np\nnp.random.rand()"),
        ("cli", "import pickle"),
        ("worker", "import torch\ntorch.load(path)"),
    ],
)
def test_a_planted_breach_is_found(layer, text):
    assert breaches(layer, text)
