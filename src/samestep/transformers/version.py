"""The releases of transformers whose methods, events and fields have all been given a verdict."""

import transformers

from samestep.core.errors import UsageError

OLDEST, TOO_NEW = (5, 27), (5, 28)


def check_version() -> None:
    found = transformers.__version__
    if not OLDEST <= tuple(map(int, found.split(".")[:2])) < TOO_NEW:
        wanted = ">={}.{},<{}.{}".format(*OLDEST, *TOO_NEW)
        raise UsageError(f"TrainerMixin needs transformers{wanted}, not {found}")
