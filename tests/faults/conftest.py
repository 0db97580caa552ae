from itertools import count

import pytest

from .cluster import Cluster


@pytest.fixture
def make(tmp_path):
    """Makes clusters, and closes them after the test. A failed test shows their logs."""
    clusters, numbers = [], count()

    def make(kind=Cluster, **options):
        clusters.append(kind(tmp_path / f"job-{next(numbers)}", **options))
        return clusters[-1]

    yield make
    for cluster in clusters:
        try:
            cluster.close()
        finally:
            for path in sorted(cluster.folder.glob("*.log")):
                print(f"--- {path}\n{path.read_text()[-4000:]}")


@pytest.fixture(scope="session")
def fault_free(tmp_path_factory, cached):
    """What a cluster's program gives with no fault, on one worker that holds every slot."""

    @cached
    def run(**program):
        folder = tmp_path_factory.mktemp("fault-free")
        cluster = Cluster(folder, machines=1, coordinators=1, program=program)
        try:
            return cluster.start().result()
        finally:
            cluster.close()

    def fault_free(cluster):
        world_size = cluster.machines * cluster.options["workers"]
        return run(**{"slots": world_size} | cluster.program)

    return fault_free
