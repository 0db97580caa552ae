"""What a run leaves in `build/`, and the tables that are made from it."""

import json
from pathlib import Path

NAME = "results.json"
TIMES = Path(__file__).with_name("times.json")
SEEDS = Path(__file__).with_name("seeds.json")  # Those that caught the planted bugs.


def read(path):
    return json.loads(path.read_text())


def read_all(folder):
    """Each test's name and result, from every run that has left them below the folder."""
    return [each for path in sorted(folder.rglob(NAME)) for each in read(path).items()]


def write(path, table):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(json.dumps(table, indent=0, sort_keys=True) + "\n")
