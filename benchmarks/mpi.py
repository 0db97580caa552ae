"""The main job on MPI_Allreduce. Start it with the mpiexec of an install_mpi.sh environment."""

from collections.abc import Callable

import peer
from mpi4py import MPI
from options import parse, parser
from workload import Vector

own = parser(__doc__)
own.add_argument("--in-place", action="store_true", help="sum with MPI_IN_PLACE")
options, given = parse(own)
world = MPI.COMM_WORLD


def all_reduce(vector: Vector, total: Vector) -> Callable[[], object] | None:
    source = MPI.IN_PLACE if given.in_place else vector
    if options.compute_ms:
        return world.Iallreduce(source, total).Wait
    return world.Allreduce(source, total)  # The tuned algorithms are the blocking ones.


try:
    name = MPI.get_vendor()[0]
    peer.run(options, name, all_reduce, rank=world.rank, ranks=world.size, in_place=given.in_place)
except Exception as error:
    print(f"rank {world.rank}: {error!r}", flush=True)
    world.Abort(1)  # Or the other ranks would wait for ever.
