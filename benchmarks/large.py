"""Times a large GPT under samestep, sharded and not, and under FSDP2 and ZeRO-1, on this host.

Each machine has one worker, and its own share of the cores. Options that are not listed here go to
large_job.py. All systems see the same records, and it fails unless their losses and norms agree.

A machine's memory is what its processes would need on a host of their own: their anonymous pages,
each shared-memory file that they hold, mapped or not, and the libraries' pages. It is sampled.
"""

import argparse
import os
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NamedTuple

import launch
import numpy as np
import psutil
from slow_links import HUB, Network, inside

JOB = str(launch.HERE / "large_job.py")
SYSTEMS = ["sharded", "unsharded", "fsdp2", "zero1"]
# samestep gives its workers these, so the peers get them too.
MALLOC = [f"MALLOC_MMAP_THRESHOLD_={32 << 20}", f"MALLOC_TRIM_THRESHOLD_={256 << 20}"]
SAMPLE_S = 0.1


class Figures(NamedTuple):
    first_s: float  # From the launch to the end of the first step.
    step_s: np.ndarray  # The steps after the second.
    peaks: np.ndarray  # Each machine's, from the launch to the exit, in bytes.
    step_peak: float  # The largest during those steps.
    weights: int
    results: np.ndarray  # Each step's loss and norm.


def memory_of(root: psutil.Process) -> int:
    anonymous, libraries, files = 0, 0, {}
    for process in root, *root.children(recursive=True):
        with suppress(OSError, TypeError):  # It has just ended.
            folder = Path(f"/proc/{process.pid}")
            anonymous += int(
                re.search(r"Pss_Anon:\s+(\d+)", (folder / "smaps_rollup").read_text())[1]
            )
            libraries = max(
                libraries, int(re.search(r"RssFile:\s+(\d+)", (folder / "status").read_text())[1])
            )
            maps = re.findall(
                r"(?m)^(\w+)-(\w+) \S+ \S+ \S+ (\d+) +/memfd:", (folder / "maps").read_text()
            )
            for start, stop, inode in maps:
                files[int(inode)] = max(files.get(int(inode), 0), int(stop, 16) - int(start, 16))
            for descriptor in os.listdir(folder / "fd"):
                with suppress(OSError):
                    if os.readlink(path := f"{folder}/fd/{descriptor}").startswith("/memfd:"):
                        found = os.stat(path)
                        files[found.st_ino] = found.st_blocks * 512
    return 1024 * (anonymous + libraries) + sum(files.values())


def watch(root: psutil.Popen) -> np.ndarray:
    """Rows of a time and the machine's memory, until it exits."""
    samples = [(0.0, 0)]
    while root.poll() is None:
        with suppress(psutil.Error):
            samples.append((time.time(), memory_of(root)))
        time.sleep(SAMPLE_S)
    return np.array(samples)


def commands(args, system: str, folder: Path) -> tuple[list[list[str]], list[list[str]]]:
    """Those of the machines, and those of the coordinators."""
    work, places = [JOB, f"--system={system}", *args.work], range(args.machines)
    if "sharded" not in system:
        master, link = ("10.0.0.1", "eth0") if args.mbit else ("127.0.0.1", "lo")
        shared = [f"MASTER_ADDR={master}", f"MASTER_PORT={args.port}", f"GLOO_SOCKET_IFNAME={link}"]
        shared += [f"WORLD_SIZE={args.machines}", *MALLOC, sys.executable, *work]
        return [["env", f"RANK={rank}", *shared] for rank in places], []
    addresses = [f"{HUB if args.mbit else '127.0.0.1'}:{args.port + at}" for at in (1, 2, 3)]
    shared = [f"--coordinators={','.join(addresses)}"]
    coordinator = [launch.SAMESTEP, "coordinator", *shared]
    servers = [[*coordinator, f"--listen={each}", f"--dir={folder / each}"] for each in addresses]
    shared += ["--workers=1", f"--machines={args.machines}", "--no-self-test"]
    shared += [f"--checkpoint-dir={folder}/checkpoints", *work]
    return [[launch.SAMESTEP, "agent", f"--dir={folder}/{at}", *shared] for at in places], servers


def measure(args, system: str) -> Figures:
    environment = launch.environment() | {"SAMESTEP_SECRET": os.urandom(16).hex()}
    environment |= {"SAMESTEP_MEMORY_MIB": str(args.mib)} if args.mib else {}
    cores = np.array(sorted(os.sched_getaffinity(0)))
    shares = np.array_split(np.resize(cores, max(len(cores), args.machines)), args.machines)
    with launch.scratch() as folder, open(folder / "log", "w") as log, ExitStack() as stack:
        machines, servers = commands(args, system, folder)
        machines = [
            ["taskset", "-c", ",".join(map(str, own)), *each]
            for own, each in zip(shares, machines, strict=True)
        ]
        if args.mbit:
            network = Network(stack, args.machines, args.mbit)
            machines = [inside(pid, *x) for pid, x in zip(network.machines, machines, strict=True)]
            servers = [inside(network.hub, *each) for each in servers]
        watchers = stack.enter_context(ThreadPoolExecutor(args.machines))
        started = [
            psutil.Popen(x, env=environment, stdout=log, stderr=log) for x in machines + servers
        ]
        stack.callback(end, started)
        samples = list(watchers.map(watch, started[: args.machines]))
        text = (folder / "log").read_text()
        if any(each.returncode for each in started):
            sys.exit(f"{text}\n{system} failed")
    rows = np.array(re.findall(r"step \d+ at (\S+) loss (\S+) norm (\S+)", text), float)
    ends, (times, sizes) = rows[:, 0], np.concatenate(samples).T
    return Figures(
        ends[0] - samples[0][1, 0],
        np.diff(ends[1:]),
        np.array([each[:, 1].max() for each in samples]),
        sizes[(ends[1] < times) & (times < ends[-1])].max(initial=0),
        int(re.search(r"weights of (\d+)", text)[1]),
        rows[:, 1:],
    )


def end(processes: list[psutil.Popen]) -> None:
    for process in processes:
        with suppress(psutil.Error):
            process.kill()
        process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--systems", choices=SYSTEMS, nargs="+", default=SYSTEMS)
    parser.add_argument("--machines", type=int, default=8)
    parser.add_argument("--millions", type=float, default=100, help="of parameters")
    parser.add_argument("--mbit", type=int, help="cap each machine's link, each way. It needs root")
    parser.add_argument("--mib", type=int, help="the memory that samestep is told each machine has")
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--port", type=int, default=29500, help="the first of four")
    args, more = parser.parse_known_args()
    args.work, first = [f"--millions={args.millions}", f"--slots={args.machines}", *more], None
    for system in args.systems * args.rounds:
        first_s, step_s, peaks, step_peak, weights, results = measure(args, system)
        print(
            f"{system:9}  first step {first_s:.0f} s  step {np.median(step_s):.2f} s "
            f"({step_s.min():.2f} to {step_s.max():.2f})  peak {peaks.min() / 2**30:.2f} to "
            f"{peaks.max() / 2**30:.2f} GiB, {step_peak / 2**30:.2f} in those steps  "
            f"weights {weights / 2**30:.2f} GiB",
            flush=True,
        )
        first = results if first is None else first
        if not np.allclose(results, first, rtol=0.05 if "bfloat16" in " ".join(more) else 0.005):
            sys.exit(f"the systems' losses and norms differ:\n{first}\n{results}")


if __name__ == "__main__":
    main()
