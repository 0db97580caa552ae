"""Large gradients are contributed on another thread, unless the program can still reach them."""

import threading
from contextlib import nullcontext
from types import SimpleNamespace

import numpy as np
import pytest

torch = pytest.importorskip("torch")

from samestep.state.state import State  # noqa: E402
from samestep.torch.buckets import Reentry  # noqa: E402
from samestep.torch.sharded.courier import Courier  # noqa: E402
from samestep.torch.sharded.optimizer import ShardedOptimizer  # noqa: E402

SHAPE = 600, 600


def contributed(gradient_of, hook=lambda _: None):
    """The values that a slot of weight 3 gives, and whether another thread gave them."""

    class Loss(torch.autograd.Function):
        forward = staticmethod(lambda _context, _weight: torch.zeros(()))
        backward = staticmethod(lambda *_: gradient_of())

    def contribute(_part, _name, values, start):
        calls.append((values.clone(), threading.current_thread() is not own))

    def finish(_):
        assert calls

    model, calls, own = torch.nn.Linear(*SHAPE, bias=False), [], threading.current_thread()
    optimizer = torch.optim.SGD(model.parameters())
    state = State({"m": model, "o": optimizer})
    (shards := ShardedOptimizer(model, [optimizer], state, lambda: None)).begin(0, 3)
    shards.sharded.contribute, shards.sharded.finish = contribute, finish
    model.weight.register_post_accumulate_grad_hook(hook)
    loss, reentry = Loss.apply(model.weight), Reentry()
    carrying = shards.carrying(SimpleNamespace(awaiting_courier=nullcontext))
    with carrying, shards.sending(None, 3.0, set(), reentry), reentry.watching(loss):
        loss.backward()
    ((values, is_elsewhere),) = calls
    return set(values.tolist()), is_elsewhere


def test_a_gradient_that_nothing_else_has_is_given_by_another_thread():
    assert contributed(lambda: torch.ones(SHAPE)) == ({3}, True)


@pytest.mark.parametrize("owner", ["torch", "numpy", "hook"])
def test_one_that_the_program_can_reach_is_given_at_once_and_left_as_it_was(owner):
    kept = [np.ones(SHAPE, np.float32) if owner == "numpy" else torch.ones(SHAPE)]
    if owner == "hook":
        found = contributed(lambda: torch.ones(SHAPE), lambda each: kept.append(each.grad))
    else:
        found = contributed(lambda: torch.as_tensor(kept[0]).detach())
    assert found == ({3}, False)
    assert (kept[-1] == 1).all()


def test_an_error_of_the_work_reaches_the_run():
    with pytest.raises(ZeroDivisionError), Courier(96 << 20) as courier:
        courier.carry([lambda: 1 / 0], 1 << 20)


def test_the_backward_pass_goes_on_only_while_little_is_waiting_beside_the_largest():
    may_end, ended = threading.Event(), []
    with Courier(96 << 20) as courier:
        courier.carry([lambda: ended.append(may_end.wait())], 1 << 20)
        courier.carry([lambda: ended.append("large")], 1 << 30)
        courier.carry([lambda: ended.append("layer")], 90 << 20)
        assert not ended
        may_end.set()
        courier.carry([lambda: ended.append("second")], 1 << 30)
        assert ended[:2] == [True, "large"]
    assert ended == [True, "large", "layer", "second"]


@pytest.mark.parametrize("then", ["next backward pass", "wait", "end"])
def test_a_slot_ends_before_its_gradients_are_added_even_the_small_ones(then):
    model, may_end, calls = torch.nn.Linear(*SHAPE), threading.Event(), []
    optimizer = torch.optim.SGD(model.parameters())
    run = SimpleNamespace(awaiting_courier=nullcontext)
    state = State({"m": model, "o": optimizer})
    (shards := ShardedOptimizer(model, [optimizer], state, lambda: None)).begin(0, 3)
    shards.sharded.contribute = lambda *_, start: calls.append(may_end.wait(20))
    shards.sharded.finish = calls.append
    with shards.carrying(run):
        with shards.sending("first", 1.0, set(), Reentry()):
            model.weight.grad, model.bias.grad = torch.ones(SHAPE), torch.ones(SHAPE[0])
        assert not calls
        may_end.set()
        if then == "wait":
            run.before_wait()
            assert calls == [True, True, "first"]
        elif then == "next backward pass":
            with shards.sending("second", 1.0, set(), Reentry()):
                assert calls == [True, True, "first"]
    assert calls[:3] == [True, True, "first"]


def test_a_failed_run_drops_what_is_left():
    calls = []
    with pytest.raises(KeyError), Courier(1) as courier:
        courier.pause()
        courier.carry([lambda: calls.append(1)], 1 << 20)
        raise KeyError
    assert not calls
