import gc
import sys

import pytest


@pytest.fixture(autouse=True)
def _older_objects_are_frozen():
    """As a worker's imports are. The guard then looks only at the test's own objects."""
    if torch := sys.modules.get("torch"):
        torch.set_num_threads(1)  # As in a worker too. On a busy machine, more are far slower.
    gc.freeze()
    yield
    gc.unfreeze()
