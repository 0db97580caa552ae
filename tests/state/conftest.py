import gc

import pytest


@pytest.fixture(autouse=True)
def _older_objects_are_frozen():
    """As a worker's imports are. The guard then looks only at the test's own objects."""
    gc.freeze()
    yield
    gc.unfreeze()
