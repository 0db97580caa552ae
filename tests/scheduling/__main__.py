"""Makes the tables that order a run of the tests, and reads the results that runs have left."""

import os
import time
from pathlib import Path
from typing import Annotated

import typer

from . import results

LONG_S = 30  # Shorter tests keep their files' order, and so share their modules' fixtures.

app = typer.Typer(add_completion=False, no_args_is_help=True)


@app.command()
def renew(run: Annotated[Path, typer.Argument()] = results.LATEST):
    """Write the tables of long tests and of catching seeds anew, from a run of all tests."""
    tests = results.read(run)
    results.write(results.SEEDS, {name: x["seed"] for name, x in tests.items() if x.get("seed")})
    seconds = {name: round(test["seconds"]) for name, test in tests.items()}
    results.write(results.TIMES, {name: each for name, each in seconds.items() if each >= LONG_S})


@app.command()
def seeds():
    """Find a seed for each planted bug that its recorded seed no longer catches, on all cores."""
    from tests.simulation import catching  # The other commands need no samestep.

    old, began, missed = results.read(results.SEEDS), time.monotonic(), set(catching.PLANTED)
    table = {key: old[key] for key in map(catching.key_of, missed) if key in old}
    for name, seed in catching.search(old, len(os.sched_getaffinity(0))):
        if seed is not None:
            missed.remove(name)
            if seed != table.get(key := catching.key_of(name), 0):
                print(f"{name}: {seed}, with {len(missed)} to go", flush=True)
                table[key] = seed
            results.write(results.SEEDS, table)  # So that an interrupted search keeps its finds.
    print(f"{time.monotonic() - began:.0f} s. No seed catches: {sorted(missed) or 'none'}")
    raise typer.Exit(bool(missed))


@app.command()
def skipped(whole: Path, others: list[Path]):
    """List what the run of all tests skipped, and no other run ran."""
    ran = {name for x in others for name, test in results.read(x).items() if not test["skipped"]}
    for name, test in results.read(whole).items():
        if test["skipped"] and name not in ran:
            print(f"{name}: {test['skipped']}")


if __name__ == "__main__":
    app()
