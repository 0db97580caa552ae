"""PYTHONPATH=.:journal/experiments/torch_under_churn python -m torch_churn SEED SECONDS FOLDER

The pool's storms against program.py. Its end must be that of one worker, and so must a fork's.
"""

import json
import random
import subprocess
import sys
import time
from pathlib import Path

import samestep
from samestep import load_sharded
from tests.promises import network, pool_churn
from tests.promises.observer import SAMESTEP
from tests.promises.pool import finish
from tests.promises.pool_machines import Pool

network.isolate("torch_churn")
seed, seconds, folder = int(sys.argv[1]), float(sys.argv[2]), Path(sys.argv[3])
folder.mkdir()
options = ["--deadline", 30, "--machine-timeout", 5, "--checkpoint-every", [0.3, 4][seed % 2]]
pool = Pool(folder, least=2, most=5, apart=1, options=options, mib=0, zones=False)
pool.program = [Path(__file__).with_name("program.py"), "--records", folder / "workers"]
pool.program += ["--traps", pool.traps, "--seed", seed, "--slots", 11 + seed]
pool_churn.POINTS = "Updated", "Updated", "Read", "Yielded"
pool_churn.FAULTS |= {"trap": 14, "all_go": 1, "strike_coordinator": 0}
churn = pool_churn.Churn(pool, random.Random(seed), 2, 5)
for node in pool.coordinators:
    pool.start_coordinator(node)
with churn._fault("come"):
    churn.settle()
deadline = time.monotonic() + seconds
while time.monotonic() < deadline:
    churn.storm()
steps = finish(pool, churn)
for trap in pool.traps.iterdir():
    trap.unlink()
pool.must("run", "--dir", folder / "twin", "--coordinators", 1, *pool.program)
pool.must("replay", "--dir", pool.shared, "--step", steps - 7, "--workers", 2)
pool.must("fork", pool.shared, "--at", steps - 9, "--dir", folder / "fork")
pool.must("run", "--dir", folder / "fork", "--machines", 2, "--workers", 2, *pool.program)
ends = []
for run in pool.shared, folder / "twin", folder / "fork":
    status = json.loads(subprocess.check_output([*SAMESTEP, "status", "--json", "--dir", run]))
    model, held = samestep.load_state(run)["model"], load_sharded(run)
    arrays = [*model.values(), *(x for state in held.values() for x in state.values())]
    bits = hash(
        b"".join(part.tobytes() for x in arrays for part in (x if type(x) is list else [x]))
    )
    ends.append((status["committed_steps"], status["digest"], bits))
print(ends)
sys.exit(len(set(ends)) != 1)
