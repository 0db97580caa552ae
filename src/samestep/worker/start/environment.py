"""The code, libraries and hardware of a program. The ledger keeps them to explain drift."""

import os
import platform
import sys
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from samestep.core.entries import SourceFile
from samestep.core.messages.agents import Findings
from samestep.core.os_text import storable
from samestep.device import cuda
from samestep.state.tensors import imported_torch
from samestep.system.own_code import is_own_file
from samestep.worker.start import restart
from samestep.worker.start.files import digested
from samestep.worker.start.program import Program


class OwnFiles(NamedTuple):
    """Digests by name. Names such as `models/gpt.py` are the same on every machine."""

    reached: dict[str, int]  # The script, and the modules that it can be seen to import anywhere.
    code: dict[str, int]  # Those, and the others that this rank has imported.
    inputs: dict[str, int]
    altered: dict[str, int]
    texts: dict[tuple[str, str], bytes]  # By module and path.
    input_texts: tuple[bytes, ...]
    stamps: dict[str, int]

    def edition(self) -> tuple[SourceFile, ...]:
        """The files of `code`."""
        return tuple(
            SourceFile(storable(module), storable(path), source)
            for (module, path), source in self.texts.items()
            if digested(module, path, source).items() <= self.code.items()
        )


@cache
def own_files() -> OwnFiles:
    """As of `join`."""
    if Program.running:
        files = Program.running.files
        reached = files.joined()
        code = reached | files.code
        altered, modules = dict(files.altered), dict(files.texts)
        read = files.input_texts(), files.stamps()
        return OwnFiles(reached, code, files.inputs, altered, modules, *read)
    found: dict[str, int] = {}  # There is no launcher, so Python has read the files itself.
    texts: dict[tuple[str, str], bytes] = {}
    for name, module in list(sys.modules.items()):
        path = getattr(module, "__dict__", {}).get("__file__")
        if isinstance(path, str) and path.endswith(".py") and is_own_file(path):
            with suppress(OSError):
                source = texts[name, os.path.abspath(path)] = Path(path).read_bytes()
                found |= digested(name, path, source)
    return OwnFiles(found, found, {}, {}, texts, (), {})


def started_as() -> tuple[tuple[str, ...], str]:
    """The command and the working folder as they were before the program could change them."""
    program = Program.running
    return (program.command, program.directory) if program else restart.first_command()


def describe() -> dict[str, str]:
    extensions = np.show_config(mode="dicts")["SIMD Extensions"]
    levels = extensions.get("found") or extensions.get("baseline") or ["no vector extensions"]
    facts = {
        "python": platform.python_version(),
        "numpy": np.__version__,
        "threads": str(restart.threads()),
        "hash seed": restart.hash_seed(),
        "cpu": f"{platform.machine()} {levels[-1]}",
    }
    if (torch := imported_torch()) is not None:
        facts["torch"] = str(torch.__version__)
        facts["torch threads"] = str(torch.get_num_threads())
        facts["torch cpu"] = torch.backends.cpu.get_cpu_capability()
    return facts | cuda.describe()


def with_files(findings: Findings) -> Findings:
    """Call at each vote. Adds what this worker has learned of the program's files since `join`."""
    if Program.running is None:
        return findings
    files = Program.running.files
    files.step_ended()
    return replace(findings, code=files.late_code(), written=files.written_inputs())
