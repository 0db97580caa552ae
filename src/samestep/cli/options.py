"""Options that several commands share. Each is declared and checked once."""

import logging
import os
from pathlib import Path
from typing import Annotated

from typer import Option

from samestep.core.errors import UsageError
from samestep.transport.tcp import split_address

MAX_MACHINES = 10_000
MAX_WORKERS = 1024
SECRET_VARIABLE = "SAMESTEP_SECRET"
_SHORTEST_SECRET = 16

SecretFile = Annotated[
    Path | None,
    Option(
        envvar="SAMESTEP_SECRET_FILE",
        help=f"A file with the job's secret. Without one it is read from ${SECRET_VARIABLE}.",
    ),
]
Coordinators = Annotated[
    str, Option(metavar="A,B,C", help="Every coordinator's HOST:PORT, the same everywhere.")
]
CheckpointDir = Annotated[
    Path | None, Option(help="A folder that every machine shares, in place of their own disks.")
]
ManifestFile = Annotated[
    Path | None, Option("--manifest", help="The job's manifest, if it has moved or had no file.")
]
Json = Annotated[bool, Option("--json", help="Print one line of JSON.")]
Verbose = Annotated[bool, Option("--verbose", help="Log each decision, not only problems.")]

# A command that only reads a job's files takes its folder.
Folder = Annotated[Path, Option("--dir", help="The job's --dir, or its --checkpoint-dir.")]

# One that can ask a running job takes either its folder or its coordinators.
ByFolder = Annotated[Path | None, Option("--dir", help="The job's --dir.")]
ByCoordinators = Annotated[
    str | None, Option("--coordinators", metavar="A,B,C", help="Or the coordinators' HOST:PORT.")
]
Timeout = Annotated[float, Option(min=0.1, metavar="SECONDS", help="How long to await a leader.")]


def read_secret(file: Path | None) -> bytes:
    try:
        secret = file.read_bytes() if file else os.fsencode(os.environ.get(SECRET_VARIABLE, ""))
    except OSError as error:
        raise UsageError(f"cannot read the secret in {file}: {error.strerror}") from None
    if len(secret.strip()) < _SHORTEST_SECRET:
        raise UsageError(
            f"the job needs a secret of {_SHORTEST_SECRET} characters or more, the same on every "
            f"machine: give --secret-file or set {SECRET_VARIABLE} (`openssl rand -hex 32`)"
        )
    return secret.strip()


def split_addresses(text: str) -> list[str]:
    addresses = [address.strip() for address in text.split(",")]
    for address in addresses:
        if not split_address(address)[1]:
            raise UsageError(f"{address} needs a fixed port, so that the others can find it")
    if len(set(addresses)) < len(addresses):
        raise UsageError(f"--coordinators names an address twice: {text}")
    return addresses


def check_coordinator_count(count: int) -> None:
    if count not in (1, 3, 5):
        raise UsageError(f"a job has 1, 3 or 5 coordinators, not {count}")


def log_as(name: str, *, verbose: bool) -> None:
    logging.basicConfig(
        format=f"%(asctime)s {name.replace('%', '%%')}: %(message)s",
        datefmt="%H:%M:%S",
        level=logging.INFO if verbose else logging.WARNING,
        force=True,
    )
