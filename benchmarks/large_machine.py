"""Runs one real machine of the large target, and prints the most memory that the machine used.

Run it on each machine, with the options of `samestep launch` and then `--` and those of
large_job.py. The memory is the whole machine's: all that Linux does not call available. It is
sampled ten times a second.
"""

import subprocess
import sys
import time

import launch
import psutil

JOB = str(launch.HERE / "large_job.py")
TARGET = ["--millions=1600", "--dtype=bfloat16", "--slots=288", "--balance"]
SAMPLE_S, REPORT_S = 0.1, 30


def main() -> int:
    arguments = [*sys.argv[1:], "--"]
    options, work = arguments[: arguments.index("--")], arguments[arguments.index("--") + 1 : -1]
    machine = subprocess.Popen([launch.SAMESTEP, "launch", *options, JOB, *TARGET, *work])
    peak = lately = 0
    report_at = time.monotonic() + REPORT_S
    while True:
        memory, has_ended = psutil.virtual_memory(), machine.poll() is not None
        lately = max(lately, memory.total - memory.available)
        peak = max(peak, lately)
        if has_ended or time.monotonic() > report_at:
            print(
                f"memory at {time.time():.0f}: peak {peak / 2**30:.2f} GiB, lately "
                f"{lately / 2**30:.2f}, of {memory.total / 2**30:.2f}",
                flush=True,
            )
            lately, report_at = 0, time.monotonic() + REPORT_S
        if has_ended:
            return machine.returncode
        time.sleep(SAMPLE_S)


if __name__ == "__main__":
    sys.exit(main())
