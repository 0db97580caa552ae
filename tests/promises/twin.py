"""The same job with no faults, whose digest the struck one must have."""

import json
import subprocess
import time
from contextlib import suppress

from .cluster import PATIENCE_S
from .observer import SAMESTEP
from .records import Recorder, Twin


def run_without_a_stall(run, status, log, limit):
    """The job may be as slow as its machine, but must keep committing, and then exit 0."""
    with log.open("w") as output:
        process = subprocess.Popen(run, stdout=output, stderr=output)
    try:
        committed, deadline = 0, time.monotonic() + PATIENCE_S
        while True:
            with suppress(subprocess.TimeoutExpired):
                assert process.wait(2) == 0, log.read_text()
                return
            assert time.monotonic() < deadline, f"no commit for {PATIENCE_S} s:\n{log.read_text()}"
            answer = subprocess.run(status, capture_output=True, timeout=PATIENCE_S)
            steps = 0 if answer.returncode else json.loads(answer.stdout)["committed_steps"]
            assert steps <= limit, f"it went on to step {steps}"
            if steps > committed:
                committed, deadline = steps, time.monotonic() + PATIENCE_S
    finally:
        process.kill()
        process.wait()


def run_twin(cluster, folder):
    """With fixed slots, a run without faults has the same digest at any world size."""
    for trap in cluster.traps.iterdir():
        trap.unlink()
    program = [*cluster.program, "--steps", cluster.steps, "--records", folder / "twin-records"]
    program += ["--no-balance", "--stall-every", 0]
    run = [*SAMESTEP, "run", "--workers", "4", "--dir", folder / "twin", *map(str, program)]
    status = [*SAMESTEP, "status", "--json", "--dir", folder / "twin"]
    run_without_a_stall(run, status, folder / "twin.log", cluster.steps)
    answer = json.loads(subprocess.check_output(status))
    Recorder(cluster.records, "twin")(Twin(answer["committed_steps"], answer["digest"]))
