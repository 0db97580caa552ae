"""What each kind of fault adds to a simulated sharded step of 20 s, by when it comes.

    python journal/experiments/sharded_losses.py

Run it from the repository's root. Eight machines have eight slots each. Bytes take no time.
"""

import sys
from collections import Counter
from multiprocessing import Pool as Processes

sys.path.insert(0, ".")
from tests.simulation.dealings import freeze
from tests.simulation.departures import give_notice
from tests.simulation.shards import with_pieces
from tests.simulation.test_sharded_loss_stories import GRADIENT, STEP, STEP_S, Pool

FAULTS = {
    "killed": lambda job, agent: job.kill(agent),
    "silent": lambda job, agent: freeze(agent, 1000),
    "notice of 3 s": lambda job, agent: give_notice(job, agent, 3),
    "worker killed": lambda job, agent: agent.local_workers[0].crash(),
    "worker hung": lambda job, agent: agent.local_workers[0].pause(10_000),
    "link reset": lambda job, agent: agent.member.unreachable(job.agents()[4].machine, "reset"),
}
MOMENTS = 3, 10, 16


def cost(fault, memory, at_s):
    with with_pieces(is_shared=True):
        job = Pool(memory=memory)
        job.world.run(at_s)
        FAULTS[fault](job, agent := job.agents()[3])
        took_s = job.reach(STEP + 1)
    others = sum((x for who, x in job.computed[STEP].items() if who is not agent), Counter())
    return round(took_s - STEP_S), others.total() - len(others)


if __name__ == "__main__":
    with Processes(3) as processes:
        for memory, fault in ((x, fault) for x in (2 * GRADIENT, 0) for fault in FAULTS):
            found = processes.starmap(cost, [(fault, memory, x) for x in MOMENTS])
            print("short" if memory else "ample", fault, "seconds and repeated slots:", *found)
