"""The leader knows an agent's successor by its home, so no two live agents may share one.

The folder's lock does not see to that, since containers on one network may have different folders
at one path. So the name is also held in the network's namespace, until the process dies.
"""

import errno
import os
import socket
from itertools import count
from pathlib import Path

from samestep.core.entries import digest_of
from samestep.core.os_text import storable


def take_home(host: str, folder: Path) -> str:
    mark, numbers = socket.socket(socket.AF_UNIX), count(2)
    home = f"{host}:{folder}"
    while True:
        try:
            mark.bind(f"\0samestep-agent-{digest_of(os.fsencode(home)):x}")
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
            home = f"{host}#{next(numbers)}:{folder}"
        else:
            mark.detach()
            return storable(home)
