"""Reads the results that runs of the tests have left."""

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
def skipped(whole: Path, others: list[Path]):
    """List what the run of all tests skipped, and no other run ran."""
    ran = {name for x in others for name, test in results.read(x).items() if not test["skipped"]}
    for name, test in results.read(whole).items():
        if test["skipped"] and name not in ran:
            print(f"{name}: {test['skipped']}")


app()
