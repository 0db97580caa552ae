"""A list of hosts in Slurm's notation, and which of them this machine is."""

import logging
import os
import re
import socket
import time
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice

from samestep.core.errors import UsageError
from samestep.launcher.options import MAX_MACHINES

log = logging.getLogger(__name__)

_NAME_PATIENCE_S = 120
_ITEM = re.compile(r"(?:[^\s,\[]|\[[^\]]*\]?)+")
_BRACKET = re.compile(r"(.*?)\[(\d{1,9}(?:-\d{1,9})?(?:,\d{1,9}(?:-\d{1,9})?)*)\](.*)")
_HOST = re.compile(r"[\w.-]+", re.ASCII)


def expand(text: str) -> list[str]:
    """`a,gpu[08-10,15]` is a, gpu08, gpu09, gpu10 and gpu15. White space separates too."""
    if os.path.isfile(text) and text != socket.gethostname():
        raise UsageError(f'--hosts takes names, and {text} is a file: give --hosts "$(cat {text})"')
    found = (host for item in _ITEM.findall(text) for host in _expand(item))
    hosts = list(islice(found, MAX_MACHINES + 1))
    if not 0 < len(hosts) <= MAX_MACHINES:
        raise UsageError(f"--hosts must name from 1 to {MAX_MACHINES:,} machines")
    if len(set(hosts)) < len(hosts):
        raise UsageError("--hosts names a machine twice: use --workers for several on one")
    return hosts


def _expand(item: str) -> Iterator[str]:
    if _HOST.fullmatch(item):
        yield item
    elif match := _BRACKET.fullmatch(item):
        before, runs, after = match.groups()
        for run in runs.split(","):
            first, _, last = run.partition("-")
            if int(last or first) < int(first):
                raise UsageError(f"the range {run} in {item} runs backwards")
            for number in range(int(first), int(last or first) + 1):
                yield from _expand(f"{before}{number:0{len(first)}}{after}")
    else:
        raise UsageError(
            f"{item!r} is not a host: write names or IPv4 addresses, like a,b or train[01-64], "
            "with no ports"
        )


def own_place(hosts: list[str], name: str | None) -> int:
    """The index of this machine in `hosts`.

    It is found by `name` if that is given. Otherwise Slurm's name for this node is tried, then the
    host name, and then the machine's addresses.
    """
    for own in [name] if name else [os.environ.get("SLURMD_NODENAME"), socket.gethostname()]:
        if own in hosts:
            return hosts.index(own)
    if name:
        raise UsageError(f"--host {name} must be one of --hosts, spelled the same")
    short = socket.gethostname().partition(".")[0]
    places = [at for at, host in enumerate(hosts) if host.partition(".")[0] == short]
    if len(places) != 1:
        places = [at for at, host in enumerate(hosts) if _is_local(host)]
    if len(places) != 1:
        raise UsageError(
            f"cannot tell which of the hosts this machine ({socket.gethostname()}) is: "
            "give --host, spelled as in --hosts"
        )
    return places[0]


def await_own_name(host: str) -> None:
    """Waits until `host` resolves to an address of this machine.

    In Kubernetes, DNS does not know a new pod's name at first, or still gives the address of the
    pod that it replaces.
    """
    for waited_s in range(_NAME_PATIENCE_S):
        if _is_local(host):
            return
        if waited_s == 5:
            log.warning("waiting for %s to resolve to an address of this machine", host)
        time.sleep(1)
    raise UsageError(f"{host} is not an address of this machine: check --hosts and --host")


def _is_local(host: str) -> bool:
    with suppress(OSError, UnicodeError), socket.socket() as probe:
        probe.bind((host, 0))
        return True
    return False
