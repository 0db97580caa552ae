"""One module for each way of storing records. Each is imported only when it is used."""

from importlib import import_module

from samestep.core.errors import UsageError
from samestep.data.formats.base import Format
from samestep.data.manifest import Layout

FORMATS = {
    "jsonl": ("lines", "JsonLines"),
    "text": ("lines", "Text"),
    "tokens": ("tokens", "Tokens"),
    "megatron": ("megatron", "Megatron"),
    "parquet": ("parquet", "Parquet"),
    "arrow": ("arrow", "Arrow"),
    "tar": ("tar", "Tar"),
}
COLUMNAR = ("parquet", "arrow")


def load(layout: Layout) -> Format:
    if layout.format not in FORMATS:
        raise UsageError(f"no format is called {layout.format!r}; there are {', '.join(FORMATS)}")
    module, name = FORMATS[layout.format]
    try:
        made: Format = getattr(import_module(f"{__name__}.{module}"), name)(layout)
    except ModuleNotFoundError as error:
        if error.name != "pyarrow":
            raise
        raise UsageError(f"{layout.format} needs pyarrow: pip install 'samestep[arrow]'") from None
    return made
