"""Records what `samestep status` answers, until killed.

python -m tests.promises.observer RECORDS --coordinators A,B,C --secret-file FILE
"""

import json
import subprocess
import sys
import time

from .records import Answered, Recorder

SAMESTEP = sys.executable, "-m", "samestep"


def ask(record, target, prefix=()):
    """One recorded answer from the job named by `target`, or None if no leader gave one."""
    asked = time.time()
    command = [*prefix, *SAMESTEP, "status", "--json", "--timeout", "2", *target]
    done = subprocess.run(command, capture_output=True, text=True, timeout=60)
    if done.returncode == 69:
        return None
    if done.returncode:
        raise RuntimeError(f"status exited {done.returncode}: {done.stderr}")
    status = json.loads(done.stdout)
    answer = status["state"], status["committed_steps"], status["digest"]
    run = status["run"], status["run_is_open"], tuple(x["home"] for x in status["suspects"])
    record(Answered(asked, *answer, len(status["following"]), str(status["teams"] or ""), *run))
    return status


if __name__ == "__main__":
    recorder = Recorder(sys.argv[1], "status")
    while True:
        ask(recorder, sys.argv[2:])
