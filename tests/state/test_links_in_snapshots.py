"""A snapshot's links bear no seal, so they may name nothing but the state's values."""

import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from samestep.state.outside.carried import Carried


@pytest.mark.parametrize(
    ("node", "key"), [(["state", "array b"], "b"), (["named", "builtins", "print"], "a")]
)
def test_a_link_leads_only_into_the_state(node, key):
    state = {"a": np.zeros(2), "b": np.ones(2)}
    links = json.dumps([["alias", ["<module> 1"], "alias", node]])
    scope = {"Carried": Carried, "state": state, "links": links, "alias": state["a"]}
    code = compile("Carried(state, links=links); kept = alias", __file__, "exec")
    with ThreadPoolExecutor() as pool:  # So no frame of pytest's is taken for the program's.
        pool.submit(exec, code, scope).result()
    assert scope["kept"] is state[key]
