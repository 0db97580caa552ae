"""Options that several commands share. Each is declared once."""

from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from samestep.launcher.options import MAX_WORKERS
from samestep.transport.access import SECRET_VARIABLE

SecretFile = Annotated[
    Path | None,
    Option(
        envvar="SAMESTEP_SECRET_FILE",
        help=f"A file with the job's secret. Without one it is read from ${SECRET_VARIABLE}.",
    ),
]
Coordinators = Annotated[
    str, Option(metavar="A,B,C", help="Every coordinator's HOST:PORT, the same everywhere.")
]
CheckpointDir = Annotated[
    Path | None,
    # With a parser of its own, typer does not look at the folder, whose disk may hang.
    Option(
        parser=Path,
        metavar="PATH",
        help="A shared folder or an object store's URL, in place of the machines' own disks.",
    ),
]
ManifestFile = Annotated[
    list[Path] | None,
    Option("--manifest", help="A manifest of the job's that has moved or had no file. Repeatable."),
]
Json = Annotated[bool, Option("--json", help="Print one line of JSON.")]
Verbose = Annotated[bool, Option("--verbose", help="Log each decision, not only problems.")]

# A command that only reads a job's files takes its folder.
Folder = Annotated[Path, Option("--dir", help="The job's --dir, or its --checkpoint-dir.")]

# A command that can ask a running job takes either its folder or its coordinators.
ByFolder = Annotated[
    Path | None, Option("--dir", help="The job's --dir, or its shared folder or URL.")
]
ByCoordinators = Annotated[
    str | None, Option("--coordinators", metavar="A,B,C", help="Or the coordinators' HOST:PORT.")
]
Timeout = Annotated[float, Option(min=0.1, metavar="SECONDS", help="How long to await a leader.")]


# `replay` and `fork` may both have to run steps again.
Script = Annotated[
    list[str] | None,
    Argument(metavar="[SCRIPT]", help="A program and its arguments, in place of the recorded one."),
]
Workers = Annotated[
    int | None,
    Option(min=1, max=MAX_WORKERS, help="Workers that rerun steps.", show_default="up to 8"),
]
# It runs or restores what nothing shows to be the user's own. It is off since the folder then
# chooses what runs. Give it for your own job from another home. See journal/trusting-a-folder.md.
Trust = Annotated[
    bool, Option("--trust", help="Run the folder's code, though you have not run that job here.")
]
