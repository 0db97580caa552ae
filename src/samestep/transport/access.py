"""What it takes to reach a job: its coordinators' addresses and its secret."""

import os
from pathlib import Path

from samestep.core.errors import UsageError
from samestep.transport.tcp import split_address

SECRET_VARIABLE = "SAMESTEP_SECRET"
_SHORTEST_SECRET = 16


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
