"""A group that a pass has added to an optimizer comes back with its keys in their order."""

import pytest

from tests.state.test_restored_data import LAYER, Program


@pytest.mark.parametrize("group", ["{'lr': 0.5, 'params': bias}", "{'params': bias, 'lr': 0.5}"])
@pytest.mark.parametrize("optimizer", ["SGD(weight, 1.0)", "Optimizer(weight, {'lr': 1.0})"])
def test_params_keeps_its_place(tmp_path, optimizer, group):
    pytest.importorskip("torch")
    before = "weight, bias = [model.weight], [model.bias]\n"
    before += f"sgd = state['sgd'] = torch.optim.{optimizer}"
    inside = f"if n == 1: sgd.add_param_group({group})\nsee(n, *map(list, sgd.param_groups))"
    Program(tmp_path / "program.py", False).write(LAYER + before, inside).assert_resumes()
