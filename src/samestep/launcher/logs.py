"""The format of the log, which all of a job's processes on one machine may share."""

import logging


def log_as(name: str, *, verbose: bool) -> None:
    """Labels each line that this process logs with the time and `name`."""
    logging.basicConfig(
        format=f"%(asctime)s {name.replace('%', '%%')}: %(message)s",
        datefmt="%H:%M:%S",
        level=logging.INFO if verbose else logging.WARNING,
        force=True,
    )
