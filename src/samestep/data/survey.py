"""The first pass of indexing: read each file's header, and check that the files agree."""

import os
import stat
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import msgspec
import xxhash

from samestep.core.errors import DataError
from samestep.data import compression, formats, pool, stand_ins
from samestep.data.formats.base import Format, Survey, Unsound


class Input(msgspec.Struct):
    path: str
    size: int
    modified_ns: int
    key: str
    survey: Survey


@contextmanager
def naming(path: str) -> Iterator[None]:
    """Turns an error in reading a file into a `DataError` that names the file."""
    try:
        yield
    except Unsound as error:
        raise DataError(f"cannot index {path}: {error}") from None
    except OSError as error:
        raise DataError(f"cannot index {path}: {error.strerror or error}") from None


def may_crash(format: Format) -> bool:
    """Whether pyarrow parses the files. A damaged one can make it crash its process."""
    return format.layout.format in formats.COLUMNAR


def survey_all(paths: Sequence[str], format: Format, jobs: int) -> list[Input]:
    inputs = pool.for_files(
        lambda path: _survey(path, format), paths, Input, jobs, may_crash(format)
    )
    first, *others = inputs
    for other in others:
        for option in ("dtype", "window", "columns"):
            ours, theirs = (getattr(file.survey.layout, option) for file in (first, other))
            if ours != theirs:
                raise DataError(
                    f"{first.path} has {option} {ours} but {other.path} has {theirs}. Index them "
                    "apart" + ("" if option == "dtype" else f", or pass --{option}")
                )
    return inputs


def _survey(path: str, format: Format) -> Input:
    with naming(path):
        status = os.stat(path)
        if not stat.S_ISREG(status.st_mode):
            raise Unsound("it is not a regular file, so it cannot be read at random")
        if not compression.suffix(path) or _is_parquet(path, format):
            survey = format.survey(path, status.st_size)
        elif format.compressible:
            size = compression.estimate(path, status.st_size)
            survey = Survey(layout=format.layout, copy_bytes=size)
        else:
            raise Unsound(f"{format.layout.format} files are read in place. Decompress it first")
    facts = (*stand_ins.version_of(path, status), survey)
    key = xxhash.xxh3_128_hexdigest(msgspec.json.encode(facts))
    return Input(path, status.st_size, status.st_mtime_ns, key, survey)


def _is_parquet(path: str, format: Format) -> bool:
    """Names such as `a.parquet.gz` often tell of the codec inside an ordinary Parquet file."""
    with stand_ins.opened(path) as stream:
        return format.layout.format == "parquet" and stream.read(4) == b"PAR1"
