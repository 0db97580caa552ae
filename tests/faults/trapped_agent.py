"""`samestep agent`, with a trap where a checkpoint is written but has yet to get its name."""

import re
import sys
from pathlib import Path

from traps import passing

from samestep.cli.main import main


def audit(event, arguments):
    if event == "os.rename" and (match := re.search(r"step-(\d+)-.*\.draft$", str(arguments[0]))):
        passing("writing", int(match[1]), Path(sys.argv[sys.argv.index("--dir") + 1]).name)


if __name__ == "__main__":
    sys.addaudithook(audit)
    main()
