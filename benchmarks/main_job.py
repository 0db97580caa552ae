"""Runs the main job on this machine, checks every answer, and prints its rate of steps."""

from dataclasses import replace
from pathlib import Path

import launch
from options import Options, parse, parser, positive
from report import Report


def measure(options: Options, workers: int, machines: int = 1, coordinators: int = 3) -> Report:
    with launch.scratch() as folder:
        options = replace(options, json=options.json or str(folder / "report.json"))
        more = f"--coordinators={coordinators}"
        return launch.run(
            launch.samestep(options, folder, workers, machines, more), Path(options.json)
        )


if __name__ == "__main__":
    own = parser(__doc__)
    own.add_argument("--workers", type=positive, default=8, help="on each machine")
    own.add_argument("--machines", type=positive, default=1, help="agents, joined by loopback TCP")
    own.add_argument("--coordinators", type=positive, default=3, help="1, 3 or 5")
    options, given = parse(own)
    print(measure(options, given.workers, given.machines, given.coordinators))
