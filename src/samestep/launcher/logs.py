"""The log of a long-lived process, which all of a job's processes on one machine may share."""

import logging

from samestep.system.log_files import LogFiles
from samestep.system.streams import LogStream, drop_unwritable_output


def log_as(name: str, *, verbose: bool, files: LogFiles | None = None) -> None:
    """Labels each line that this process logs with the time and `name`.

    The lines go to standard error, and also to the one of `files` that has that name.
    """
    drop_unwritable_output()
    kept = [_Kept(files, name)] if files else []
    logging.basicConfig(
        format=f"%(asctime)s {name.replace('%', '%%')}: %(message)s",
        datefmt="%H:%M:%S",
        level=logging.INFO if verbose else logging.WARNING,
        handlers=[logging.StreamHandler(LogStream()), *kept],
        force=True,
    )


class _Kept(logging.Handler):
    def __init__(self, files: LogFiles, file: str) -> None:
        super().__init__()
        self._files, self._file = files, file

    def emit(self, record: logging.LogRecord) -> None:
        self._files.append(self._file, f"{self.format(record)}\n".encode(errors="backslashreplace"))
