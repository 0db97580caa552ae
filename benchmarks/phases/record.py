"""Runs one machine's command, and records what that machine did, for report.py.

The agent and its workers stamp their phases. Meanwhile this samples the whole machine's cores,
network, disks and memory, so a machine should run nothing else.
"""

import argparse
import gzip
import json
import os
import signal
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil

CENSUS_S = 2


def role_of(process: psutil.Process) -> str | None:
    words = process.cmdline()
    return "workers" if any("boot.py" in x for x in words) else "agent" * ("agent" in words) or None


def sample(roles: dict[psutil.Process, str], spent: dict, interface: str) -> dict[str, float]:
    """All but `at` and `memory` are running totals."""
    for process, role in roles.items():
        with suppress(psutil.Error):
            spent[role, process.pid] = sum(process.cpu_times()[:2])
    by_role = Counter(agent=0.0, workers=0.0)
    for (role, _), seconds in spent.items():
        by_role[role] += seconds
    cpu, link = psutil.cpu_times(), psutil.net_io_counters(pernic=True)[interface]
    memory, disks = psutil.virtual_memory(), psutil.disk_io_counters()
    return {
        "at": time.time(),
        "memory": memory.total - memory.available,
        "user": cpu.user + cpu.nice,
        "kernel": cpu.system + cpu.irq + cpu.softirq,
        "stolen": cpu.steal,
        "sent": link.bytes_sent,
        "disk": disks.busy_time / 1000,
        **by_role,
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--to", type=Path, required=True, help="the file to write at the end")
    parser.add_argument("--interface", default="eth0", help="that carries the job's traffic")
    parser.add_argument("--every", type=float, default=0.1, help="seconds between samples")
    parser.add_argument("command", nargs="+", help="after --: `samestep launch` or `agent`")
    args = parser.parse_args()
    with tempfile.NamedTemporaryFile("r", dir="/dev/shm") as stamps:
        path = [str(Path(__file__).resolve().parent), *filter(None, [os.getenv("PYTHONPATH")])]
        more = {"PHASE_STAMPS": stamps.name, "PYTHONPATH": os.pathsep.join(path)}
        machine = psutil.Popen(args.command, env=os.environ | more)
        signal.signal(signal.SIGTERM, lambda *_: machine.terminate())
        samples, roles, spent, census_at = [], {}, {}, 0.0
        while machine.poll() is None:
            if time.monotonic() > census_at:
                census_at = time.monotonic() + CENSUS_S
                with suppress(psutil.Error):
                    family = [machine, *machine.children(recursive=True)]
                    roles = {each: role for each in family if (role := role_of(each))}
            samples.append(sample(roles, spent, args.interface))
            time.sleep(args.every)
        columns = {name: [round(each[name], 3) for each in samples] for name in samples[0]}
        record = {"cores": psutil.cpu_count(), "samples": columns, "stamps": stamps.read()}
    args.to.write_bytes(gzip.compress(json.dumps(record).encode()))
    return machine.returncode


if __name__ == "__main__":
    raise SystemExit(main())
