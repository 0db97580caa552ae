"""Measures checkpoints in a shared folder, beside torch.distributed.checkpoint and a raw write."""

import os
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import launch
import numpy as np
import psutil
from options import parse_size, parser, positive
from recovery import Job
from report import family, read_ticks

NAMED_EVERY = 50  # Steps. Such a step lasts until its checkpoint counts.
DEFAULT_INTERVAL_S = 300
AFTER = 50  # Steps that share the disk with a periodic checkpoint.


def show(label: str, *values: float) -> None:
    spread = f" ({min(values):.2f} to {max(values):.2f})" if values[1:] else ""
    print(f"| {label} | {np.median(values):.2f}{spread} |", flush=True)


def raw_write_s(folder: Path, size: int, writers: int) -> float:
    data = np.random.default_rng(0).bytes(size // writers)

    def write(number: int) -> None:
        with open(folder / f"{began}-{number}", "wb") as file:
            file.write(data)
            os.fsync(file.fileno())

    began = time.monotonic()
    with ThreadPoolExecutor(writers) as pool:
        list(pool.map(write, range(writers)))
    return time.monotonic() - began


def torch_s(folder: Path, size: int, ranks: int, repeats: int) -> list[float]:
    run = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
    script = map(str, (launch.HERE / "checkpoint_peer.py", folder, size, repeats))
    command = [*run, f"--nproc-per-node={ranks}", *script]
    output = subprocess.check_output(command, env=launch.environment(), text=True)
    return list(map(float, re.findall(r"seconds (\S+)", output)))


def bytes_moved(job: Job, counter: str) -> int:
    return sum(getattr(each.io_counters(), counter) for each in family(job.process))


def memory(job: Job) -> int:
    """The job's private pages, and the whole host's shared ones."""
    total: int = psutil.virtual_memory().shared
    for process in family(job.process):
        with suppress(psutil.NoSuchProcess):
            total += (info := process.memory_info()).rss - info.shared
    return total


def lost_s(job: Job, steps: list[int]) -> list[float]:
    ticks = dict(read_ticks(job.folder / "times"))
    periods_s = {step: at - ticks[step - 1] for step, at in ticks.items() if step}
    return [periods_s[step] - float(np.median(list(periods_s.values()))) for step in steps]


def save_and_stop(job: Job, named: list[int], size: int) -> None:
    job.wait_for_steps(NAMED_EVERY // 2)
    written, samples = bytes_moved(job, "write_chars"), [memory(job)]
    while len(job.ticks()) < named[-1] + NAMED_EVERY // 2 and job.process.poll() is None:
        time.sleep(0.05)
        samples.append(memory(job))
    written = bytes_moved(job, "write_chars") - written
    show("A checkpoint counts after, s", *lost_s(job, named))
    show("Written for one, states", written / size / len(named))
    show("Further memory on all machines, states", (max(samples) - min(samples)) / size)
    began = time.monotonic()
    job.process.terminate()
    assert job.process.wait() == 75
    show("From SIGTERM to the exit, s", time.monotonic() - began)


def resume(job: Job, size: int, repeats: int) -> None:
    job.wait_for_steps(5)
    show("Read at a resume, states", bytes_moved(job, "read_chars") / size)
    first, saved = len(job.ticks()) + 1, set[int]()
    while len(saved) < repeats:
        job.wait_for_steps(10)
        steps = (int(file.name.split("-")[1]) for file in job.folder.glob("shared/step-*"))
        saved.update(step for step in steps if step > first)
    job.wait_for_steps(AFTER + 1)
    stalls_s = lost_s(job, sorted(saved))
    show("A periodic one holds up its step, s", *stalls_s)
    totals_s = [sum(lost_s(job, list(range(step, step + AFTER)))) for step in saved]
    show(f"With the next {AFTER}, % of 300 s", *(100 * x / DEFAULT_INTERVAL_S for x in totals_s))


def main() -> None:
    own = parser(__doc__)
    own.add_argument("--machines", type=positive, default=4, help="of one worker each")
    own.add_argument("--size", type=parse_size, default="1024MiB", help="of the state")
    own.add_argument("--every", type=float, default=3, help="seconds between periodic checkpoints")
    own.add_argument("--repeats", type=positive, default=3, help="checkpoints of each kind")
    given = own.parse_args()
    size, machines, repeats = given.size, given.machines, given.repeats
    named = [NAMED_EVERY * (number + 1) for number in range(repeats)]

    print("| What | Median |\n| --- | --- |")
    with launch.scratch() as folder:
        show("The raw write, s", *(raw_write_s(folder, size, machines) for _ in range(repeats)))
    with launch.scratch() as folder:
        show("torch.distributed.checkpoint, s", *torch_s(folder / "torch", size, machines, repeats))
        shutil.rmtree(folder / "torch")
        run = [launch.SAMESTEP, "run", f"--dir={folder / 'run'}", f"--machines={machines}"]
        run += [f"--checkpoint-dir={folder / 'shared'}", "--no-self-test"]
        script = list(
            map(str, (launch.HERE / "checkpoint_worker.py", folder / "times", size, *named))
        )
        job = Job([*run, *script], folder)
        try:
            save_and_stop(job, named, size)
            job = Job([*run, f"--checkpoint-every={given.every}", *script], folder)
            resume(job, size, repeats)
        finally:
            job.end()


if __name__ == "__main__":
    main()
