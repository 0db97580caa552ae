"""The command that runs each system on this machine, and a way to run one for its report."""

import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

from options import Options
from report import Report

HERE = Path(__file__).resolve().parent
SAMESTEP = str(Path(sys.executable).with_name("samestep"))
RECORDS_A_WORKER = 52  # As in the target: 26,667 on 512 workers.

# Each MPI's environment from install_mpi.sh, and what it needs to run in a container.
MPIS = {
    "Open MPI": ("openmpi", ["--allow-run-as-root", "--oversubscribe"]),
    "MPICH": ("mpich", []),
    "Intel MPI": ("intelmpi", ["-genv", "I_MPI_FABRICS", "shm"]),
}
# MPI allocates a scratch vector in every call. By default malloc maps it afresh each time, which
# makes Open MPI half as slow again, so the MPIs get a malloc that keeps memory, in huge pages.
MPI_MALLOC = "GLIBC_TUNABLES=" + ":".join(
    f"glibc.malloc.{setting}" for setting in ("mmap_max=0", f"trim_threshold={2**40}", "hugetlb=1")
)


@contextmanager
def scratch() -> Iterator[Path]:
    """A folder in TMPDIR. Commits wait for its disk, so a tmpfs would flatter samestep."""
    with tempfile.TemporaryDirectory(prefix="samestep-benchmark-") as folder:
        yield Path(folder)


def samestep(
    options: Options, folder: Path, workers: int, machines: int = 1, *more: str
) -> list[str]:
    options = replace(options, batch=options.batch or RECORDS_A_WORKER * workers * machines)
    layout = [f"--workers={workers}", f"--machines={machines}", f"--dir={folder / 'run'}"]
    return [SAMESTEP, "run", *layout, *more, str(HERE / "worker.py"), *options.arguments()]


def gloo(options: Options, workers: int) -> list[str]:
    return [sys.executable, str(HERE / "gloo.py"), f"--workers={workers}", *options.arguments()]


def mpi_folder(name: str) -> Path:
    return HERE.parent / f".venv-{MPIS[name][0]}"


def mpi(name: str, workers: int, in_place: bool, options: Options) -> list[str]:
    programs = mpi_folder(name) / "bin"
    launcher = ["env", MPI_MALLOC, str(programs / "mpiexec"), *MPIS[name][1], "-n", str(workers)]
    program = [str(programs / "python"), str(HERE / "mpi.py"), *["--in-place"] * in_place]
    return [*launcher, *program, *options.arguments()]


def environment() -> dict[str, str]:
    return os.environ | {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}


def run(command: list[str], report: Path) -> Report:
    """Run a command whose options name `report` as --json. Its output shows only if it fails."""
    done = subprocess.run(command, env=environment(), capture_output=True, text=True)
    if done.returncode or not report.exists():
        sys.exit(f"{' '.join(command)}\n{done.stdout}{done.stderr}exit code {done.returncode}")
    return Report.load(report)
