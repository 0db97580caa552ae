"""The work that a benchmark does. Every program here takes these options, and they stay stable."""

import argparse
from dataclasses import dataclass, field, fields
from typing import Any

UNITS = {"GiB": 2**30, "MiB": 2**20, "KiB": 2**10, "B": 1}


def parse_size(text: str) -> int:
    unit = next((unit for unit in UNITS if text.endswith(unit)), "")
    size = int(text.removesuffix(unit)) * UNITS.get(unit, 1)
    if size <= 0 or size % 4:
        raise argparse.ArgumentTypeError(f"{text} is not a whole number of float32 values")
    return size


def spell_size(size: int) -> str:
    return next(f"{size // scale} {unit}" for unit, scale in UNITS.items() if size % scale == 0)


def positive(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError("must be at least 1")
    return int(text)


def option(default: Any, help: str, **settings: Any) -> Any:
    if default is False:
        settings["action"] = "store_true"
    return field(default=default, metadata={"help": help, **settings})


@dataclass(frozen=True, kw_only=True)
class Options:
    size: int = option(2**26, "float32 bytes for each worker and step, like 4KiB", type=parse_size)
    steps: int = option(50, "timed steps", type=positive)
    warmup: int = option(5, "untimed steps before them", type=positive)
    keys: int = option(1, "cut the vector into this many very uneven keys", type=positive)
    even: bool = option(False, "make the keys equal, like a model's buckets")
    compute_ms: float = option(0.0, "CPU time a step, spread before the keys", type=float)
    sleep_ms: float = option(0.0, "the same, but asleep, as with an accelerator", type=float)
    refill: bool = option(False, "write the whole input on every step")
    state: bool = option(False, "keep weights of the vector's size, and add every result to them")
    times: str = option("", "append each step's number and Unix time to this file, on rank 0")
    json: str = option("", "write the report to this file too, on rank 0")

    # The peers ignore these.
    interface: str = option("buffer", "part.buffer, or map_reduce", choices=["buffer", "arrays"])
    records: int = option(3_200_000_000, "records in the manifest", type=positive)
    files: int = option(48_000, "uneven files that hold them", type=positive)
    batch: int = option(0, "records a step; 0 for the target's: 52 a worker, or 26,667", type=int)
    slots: int = option(0, "0 for one for each worker", type=int)
    balance: bool = option(False, "let slots move, and go on without a late machine")
    torch: bool = option(False, "import torch, as a real worker would")

    @property
    def last_step(self) -> int:
        """One untimed step follows the timed ones."""
        return self.warmup + self.steps

    def checks_all(self, step: int) -> bool:
        return step in (0, self.last_step)

    def arguments(self) -> list[str]:
        changed = {f.name: v for f in fields(self) if (v := getattr(self, f.name)) != f.default}
        return [_flag(name) + ("" if v is True else f"={v}") for name, v in changed.items()]


def parser(description: str | None) -> argparse.ArgumentParser:
    return argparse.ArgumentParser(
        description=description,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
        allow_abbrev=False,
    )


def parse(own: argparse.ArgumentParser) -> tuple[Options, argparse.Namespace]:
    """Read the command line: these options, and those that the program has added to `own`."""
    for each in fields(Options):
        own.add_argument(_flag(each.name), default=each.default, **each.metadata)
    given = own.parse_args()
    if given.keys * 4 > given.size:
        own.error(f"{spell_size(given.size)} is too small for {given.keys} keys")
    return Options(**{each.name: getattr(given, each.name) for each in fields(Options)}), given


def _flag(name: str) -> str:
    return "--" + name.replace("_", "-")
