"""What a worker does when its program returns or raises."""

from samestep.worker.session import report_crash


def end_program(error: BaseException | None) -> None:
    if isinstance(error, Exception):
        report_crash(error)
    if error is not None:
        raise error
