"""`samestep steps`: the loss and the other metrics by step, as a table, CSV, a plot or curves."""

import csv
import io
import math
import shutil
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from samestep.cli.options import Folder
from samestep.core.entries import Commit, Entry, decode
from samestep.core.errors import UsageError
from samestep.postmortem.curves import write_events
from samestep.postmortem.series import means_of, table_of
from samestep.protocol.commit_index import distinct
from samestep.protocol.metric_rows import Rows
from samestep.storage.run_files import RunFiles

_FORMULA_SIGNS = "=", "+", "-", "@", "\t", "\r"  # A spreadsheet would run a cell that begins so.
_PLOT_LINES = 16
_NUMBER_WIDTH = 12  # Six digits, a sign, a point and an exponent.


def steps(
    folder: Folder,
    names: Annotated[list[str] | None, Argument(help="Only these metrics.")] = None,
    first: Annotated[int, Option("--from", min=0, metavar="STEP", help="The first step.")] = 0,
    last: Annotated[int | None, Option("--to", min=0, metavar="STEP", help="The last.")] = None,
    every: Annotated[int, Option(min=1, metavar="N", help="The mean of each N steps.")] = 1,
    as_csv: Annotated[bool, Option("--csv", help="Print CSV, with every digit.")] = False,
    plot: Annotated[bool, Option("--plot", help="Draw each metric.")] = False,
    tensorboard: Annotated[
        Path | None, Option(metavar="FOLDER", help="Write them there, as a run of TensorBoard.")
    ] = None,
) -> None:
    """List each step's loss and other metrics."""
    if as_csv + plot + bool(tensorboard) > 1:
        raise UsageError("give either --csv or --plot or --tensorboard")
    rows = table_of(_entries(folder))
    known = list({name: None for row in rows.values() for name in row})
    if unknown := [name for name in names or () if name not in known]:
        raise UsageError(f"this job has no metric {unknown[0]!r}; it has {known or 'none'}")
    names = names or known
    wanted = range(first, len(rows) if last is None else last + 1)
    rows = {step: row for step, row in rows.items() if step in wanted and row.keys() & names}
    rows = means_of(rows, every) if every > 1 else rows
    if tensorboard:
        rows = {step: {x: row[x] for x in row if x in names} for step, row in rows.items()}
        times = {x.step: x.time for x in _entries(folder) if isinstance(x, Commit)}
        write_events(tensorboard, rows, times)
        print(f"{tensorboard} has {len(rows):,} steps")
    elif as_csv:
        print(_header(names))
        table = csv.writer(sys.stdout, lineterminator="\n")
        table.writerows([step, *map(row.get, names)] for step, row in rows.items())
    elif not rows:
        print("no step has a metric or a scalar result here")
    elif plot:
        print("\n\n".join("\n".join(_plot(name, rows)) for name in names))
    else:
        sys.stdout.writelines(f"{line}\n" for line in _table(names, rows))


def _entries(folder: Path) -> Iterator[Entry]:
    return map(decode, RunFiles(folder).payloads())


def _header(names: list[str]) -> str:
    cells = [f"'{name}" if name.startswith(_FORMULA_SIGNS) else name for name in names]
    line = io.StringIO()
    csv.writer(line).writerow(distinct(["step", *cells]))  # It quotes both line ends.
    return line.getvalue().removesuffix("\r\n")


def _table(names: list[str], rows: Rows) -> Iterator[str]:
    def column(title: str, cells: Iterable[str]) -> Iterator[str]:
        """It waits as one text, since a long job's cells would take five times the memory."""
        listed = [title, *cells]
        width = max(map(len, listed))
        text = "".join(each.rjust(width) for each in listed)
        return (text[at : at + width] for at in range(0, len(text), width))

    first, *titles = distinct(["step", *names])
    columns = [column(first, map(str, rows))]
    for title, name in zip(titles, names, strict=True):
        columns.append(column(title, (_spelled(row.get(name)) for row in rows.values())))
    return map("  ".join, zip(*columns, strict=True))


def _spelled(value: float | None) -> str:
    return "-" if value is None else str(value) if isinstance(value, int) else f"{value:.6g}"


def _plot(name: str, rows: Rows) -> Iterator[str]:
    """Each column is filled from its steps' lowest value to their highest, so no spike is lost."""
    values = {step: row[name] for step, row in rows.items() if name in row}
    finite = {step: value for step, value in values.items() if math.isfinite(value)}
    others = sorted(values.keys() - finite.keys())
    yield name + (f" (not finite in {len(others)} steps, from {others[0]})" if others else "")
    if not finite:
        return
    first, last, low, high = min(finite), max(finite), min(finite.values()), max(finite.values())
    width = max(shutil.get_terminal_size().columns - _NUMBER_WIDTH - 3, 20)
    columns: list[set[int]] = [set() for _ in range(width)]
    for step, value in finite.items():
        height = (value / 2 - low / 2) / (high / 2 - low / 2 or 1)  # Halves cannot overflow.
        column = round((step - first) / (last - first or 1) * (width - 1))
        columns[column].add(round(height * (_PLOT_LINES - 1)))
    labels = {_PLOT_LINES - 1: _spelled(high), 0: _spelled(low)}
    for line in reversed(range(_PLOT_LINES)):
        marks = "".join("*" if x and min(x) <= line <= max(x) else " " for x in columns)
        yield f"{labels.get(line, ''):>{_NUMBER_WIDTH}} |{marks}".rstrip()
    yield " " * _NUMBER_WIDTH + " +" + "-" * width
    yield f"{'step':>{_NUMBER_WIDTH}}  {first:<{width // 2}}{last:>{width - width // 2}}"
