"""Makes the tables that order a run of the tests, and reads the results that runs have left."""

import os
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import Annotated

import typer

from . import results

LONG_S = 30  # Shorter tests keep their files' order, and so share their modules' fixtures.

app = typer.Typer(add_completion=False, no_args_is_help=True)


@app.command()
def renew(runs: Annotated[Path, typer.Argument()] = Path("build")):
    """Renew the tables of long tests and of catching seeds, from the runs below a folder."""
    seeds, seconds = results.read(results.SEEDS), results.read(results.TIMES)
    for name, test in results.read_all(runs):
        if not test["skipped"]:
            seconds[name] = round(test["seconds"])
        if "seed" in test:
            seeds[name] = test["seed"]
    results.write(results.SEEDS, {name: seed for name, seed in seeds.items() if seed})
    results.write(results.TIMES, {name: each for name, each in seconds.items() if each >= LONG_S})


@app.command()
def seeds():
    """Find a seed for each planted bug that its recorded seed no longer catches, on all cores."""
    from tests.simulation import catching  # The other commands need no samestep.

    old, began, missed = results.read(results.SEEDS), time.monotonic(), set(catching.PLANTED)
    table = {key: old[key] for key in map(catching.key_of, missed) if key in old}
    for name, seed in catching.search(catching.PLANTED, old, len(os.sched_getaffinity(0))):
        if seed is not None:
            missed.remove(name)
            if seed != table.get(key := catching.key_of(name), 0):
                print(f"{name}: {seed}, with {len(missed)} to go", flush=True)
                table[key] = seed
            results.write(results.SEEDS, table)  # So that an interrupted search keeps its finds.
    print(f"{time.monotonic() - began:.0f} s. No seed catches: {sorted(missed) or 'none'}")
    raise typer.Exit(bool(missed))


@app.command()
def ratchet(runs: Path):
    """Do what `pytest --ratchet whole` does, for all the runs below a folder together."""
    from tests.ratchet import plugin, verdicts

    if sys.version_info[:2] != plugin.RECORDED_ON:
        return
    seen = defaultdict(set)
    for _, test in results.read_all(runs):
        for program, verdict in test.get("verdicts", {}).items():
            seen[program].add(verdict)
    dropped = verdicts.dropped(verdicts.read_record(), seen)
    print(f"{len(seen)} programs ran, and {len(dropped)} are dropped", *dropped[:50], sep="\n")
    raise typer.Exit(bool(dropped))


@app.command()
def skipped(runs: Path):
    """List what some run below a folder skipped, and no other ran."""
    tests = results.read_all(runs)
    ran = {name for name, test in tests if not test["skipped"]}
    for name, test in dict(tests).items():
        if name not in ran:
            print(f"{name}: {test['skipped']}")


if __name__ == "__main__":
    app()
