"""`samestep index`: make the manifest of a corpus, or of a mixture of corpora."""

from pathlib import Path
from typing import Annotated

import typer
from rich.console import Console
from rich.filesize import decimal
from rich.progress import BarColumn, DownloadColumn, Progress, TimeRemainingColumn

from samestep.cli import index_summary
from samestep.cli.index_summary import count
from samestep.core.errors import UsageError
from samestep.data.discovery import Found
from samestep.data.formats import FORMATS
from samestep.data.index import Watcher, build
from samestep.data.manifest import Manifest, check_replaceable
from samestep.data.overlap import overlaps
from samestep.system.paths import is_url, locate


def index(
    paths: Annotated[
        list[Path] | None,
        typer.Argument(help="Files and folders, or their URLs.", show_default=False),
    ] = None,
    output: Annotated[Path, typer.Option("--output", "-o", help="The manifest to write.")] = Path(
        "corpus.json"
    ),
    format: Annotated[
        str | None, typer.Option(help=f"One of {', '.join(FORMATS)}. Default: by file name.")
    ] = None,
    include: Annotated[
        list[str] | None,
        typer.Option(metavar="GLOB", help="Take the files of a folder that match, as in '*.py'."),
    ] = None,
    exclude: Annotated[
        list[str] | None,
        typer.Option(metavar="GLOB", help="Leave out the files that match, as in 'test/*'."),
    ] = None,
    dtype: Annotated[
        str | None, typer.Option(help="The type of the tokens in files with no header.")
    ] = None,
    window: Annotated[int | None, typer.Option(min=1, help="Tokens in a record.")] = None,
    stride: Annotated[
        int | None, typer.Option(min=1, help="Tokens between records' starts. Default: the window.")
    ] = None,
    header_bytes: Annotated[
        int | None,
        typer.Option(min=0, help="Bytes to skip in token files whose header is of no known kind."),
    ] = None,
    as_is: Annotated[
        bool,
        typer.Option(
            "--as-is", help="Take token files and tars that only look wrong, or like columns."
        ),
    ] = False,
    columns: Annotated[
        list[str] | None,
        typer.Option(metavar="A,B", help="Parquet or Arrow columns to read. Default: all."),
    ] = None,
    lanes: Annotated[
        int | None,
        typer.Option(min=1, max=65536, help="The most workers that the block order should suit."),
    ] = None,
    in_blocks: Annotated[
        bool,
        typer.Option(
            "--in-blocks", help="Shuffle by blocks, as reading from an object store needs."
        ),
    ] = False,
    mix: Annotated[
        list[str] | None,
        typer.Option(metavar="MANIFEST=WEIGHT", help="Mix manifests. Give it once for each."),
    ] = None,
    jobs: Annotated[
        int | None, typer.Option("--jobs", "-j", min=1, help="Processes. Default: one a core.")
    ] = None,
) -> None:
    """Index a corpus where it lies, and write its manifest. If interrupted, run it again."""
    if mix:
        options = (format, include, exclude, dtype, window, stride, header_bytes, columns, lanes)
        if paths or any(options) or in_blocks or as_is:
            raise UsageError("--mix joins manifests and takes only -o. Index each source first")
        manifest = _mix(mix, output)
        remarks = [f"  {remark}" for remark in overlaps(manifest, within_phases=True)]
    else:
        with _Display() as display:
            manifest = build(
                paths or [],
                output,
                format=format,
                include=include or (),
                exclude=exclude or (),
                dtype=dtype,
                window=window,
                stride=stride,
                header_bytes=header_bytes,
                columns=[name.strip() for names in columns or () for name in names.split(",")],
                lanes=lanes,
                in_blocks=in_blocks,
                as_is=as_is,
                jobs=jobs,
                watcher=display,
            )
        remarks = display.remarks
    shown = locate(output) if is_url(output) else output
    print(*index_summary.describe(manifest, shown), *remarks, sep="\n")


def _mix(pairs: list[str], output: Path) -> Manifest:
    check_replaceable(output)
    weighted = {}
    for pair in pairs:
        name, _, number = pair.rpartition("=")
        try:
            path, weight = Path(name), float(number)
        except ValueError:
            raise UsageError(
                f"--mix takes MANIFEST=WEIGHT, as in web.json=0.7, not {pair}"
            ) from None
        if path.stem in weighted:
            raise UsageError(f"two sources would be called {path.stem}; rename one manifest")
        if path.resolve() == output.resolve():
            raise UsageError(f"{output} is one of the sources; choose another name with -o")
        weighted[path.stem] = (Manifest.load(path), weight)
    manifest = Manifest.mix(weighted)
    manifest.save(output)
    return manifest


class _Display(Watcher):
    def __init__(self) -> None:
        self._console = Console(stderr=True, markup=False, emoji=False, highlight=False)
        self._bar = Progress(
            BarColumn(),
            DownloadColumn(),
            TimeRemainingColumn(),
            console=self._console,
            # Refreshing by itself would need a thread, which is unsafe since indexing forks.
            auto_refresh=False,
            transient=True,
            disable=not self._console.is_terminal,
        )
        self._task = self._bar.add_task("")
        self.remarks: list[str] = []

    def __enter__(self) -> "_Display":
        return self

    def __exit__(self, *_: object) -> None:
        if self._bar.live.is_started:
            self._bar.stop()

    def found(self, found: Found) -> None:
        files = count(len(found.paths), f"{found.format} file")
        self._say(f"Indexing {files} in {found.url or found.root}")
        self.remarks = [*index_summary.left_out(found), *index_summary.missing(found)]

    def will_copy(self, files: int, size: int, folder: Path) -> None:
        self._say(
            f"Seekable copies of {count(files, 'file')} will take about {decimal(size)} of disk "
            f"in {folder}"
        )

    def started(self, total: int, resumed: int) -> None:
        if resumed:
            self._say(f"Resuming after {decimal(resumed)} of {decimal(total)}")
        self._bar.update(self._task, total=total, completed=resumed)
        self._bar.start()

    def advanced(self, size: int) -> None:
        self._bar.update(self._task, advance=size, refresh=True)

    def _say(self, text: str) -> None:
        self._console.print(text, soft_wrap=True)
