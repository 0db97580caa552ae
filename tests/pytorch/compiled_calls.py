"""Each way in which `torch.compile` would pick a kernel by the calls so far.

It prints the ways in which a call's result depends on those before it. It has a process of its own,
since what it does to torch lasts.
"""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from functools import partial
from inspect import signature
from unittest.mock import Mock

import torch

from samestep.worker.compilers import forget_history

SIZES = range(2, 6)


def backend(graph, inputs):
    """It stands for a compiler that tunes a kernel by its first call, and rounds once in each."""
    hints = [each.node.hint or 0 for each in inputs if isinstance(each, torch.SymInt)]
    hints += [each.numel() for each in inputs if isinstance(each, torch.Tensor)]
    error = 1 + sum(hints)
    return lambda *given: [x + error if torch.is_tensor(x) else x for x in graph(*given)]


def total(x):
    return x.sum()


def compiled(function=total, *, mark=None, within=nullcontext, backend=backend, **options):
    kernel = torch.compile(function, backend=backend, **options)

    def call(size):
        x = torch.zeros(size)
        if mark:
            mark(x, 0)
        with within():
            return kernel(x)

    return call


def breaks_in_a_loop(x):
    for _ in range(2):
        if len(x) == 2:
            torch._dynamo.graph_break()
    return x.sum()


def may_break(x):
    if len(x) == 2:
        torch._dynamo.graph_break()
    return x.sum()


def breaks_first(x):
    print(end="")
    return None if x is None else x.sum()


def fails_on_two(graph, inputs):
    assert len(inputs[0]) != 2
    return backend(graph, inputs)


def by_hint(graph, inputs):
    values = [node.meta.get("example_value") for node in graph.graph.nodes]
    error = sum(each.node.hint or 0 for each in values if isinstance(each, torch.SymInt))
    return lambda *given: [x + error for x in graph(*given)]


def ways():
    dynamo, ones = torch._dynamo, torch.ones(1)
    yield "plain", compiled()
    yield "dynamic", compiled(dynamic=True)
    for name in "mark_dynamic", "maybe_mark_dynamic":
        yield name, compiled(mark=getattr(dynamo.decorators, name))
    patch = partial(partial, dynamo.config.patch)
    yield "automatic", compiled(within=patch(automatic_dynamic_shapes=True))
    yield "a limit in config", compiled(within=patch(cache_size_limit=1))
    yield "suppressed errors", compiled(backend=fails_on_two, within=patch(suppress_errors=True))
    yield "an empty graph", compiled(lambda x: x if len(x) == 2 else x.sum())
    yield "a break in a loop", compiled(breaks_in_a_loop)
    yield "a break in a call", compiled(lambda x: may_break(x) * 2)
    maybe = torch.compile(lambda x: None if x is None else x.sum(), backend=backend)
    yield "no tensor", lambda size: maybe(None if size == 2 else ones) or ones
    scaled = torch.compile(lambda x, by: x * by, backend=backend, dynamic=True)
    yield "an integer", partial(scaled, ones)
    ramp = torch.compile(lambda n: torch.ones(n.item()).sum(), backend=by_hint, fullgraph=True)
    with dynamo.config.patch(capture_scalar_outputs=True):
        yield "a size in a tensor", lambda size: ramp(torch.tensor(size))

    def flagged(x, flag):
        if flag:
            dynamo.graph_break()
        return x.sum()

    outer = torch.compile(lambda x, flag: flagged(x, flag) * 2, backend=backend)
    yield "a break by a flag", lambda size: outer(ones, size == 2)
    with ThreadPoolExecutor(1) as pool:
        call = compiled()
        yield "a thread", lambda size: pool.submit(call, size).result()
    first, later = torch.compile(total, backend=backend), dynamo.run(total)
    yield "run", lambda size: (first if size == 2 else later)(ones)
    inner = torch.compile(lambda x: breaks_first(x), backend=backend)
    masked = torch.compile(lambda x: [len(x) == 2 and x.nonzero(), total(x)][1], backend=backend)
    yield "a size from values", lambda size: masked(torch.zeros(size))
    yield "no tensor in a call", lambda size: inner(None if size == 2 else ones) or ones
    if "recompile_limit" not in signature(torch.compile).parameters:
        return
    yield "mark_unbacked", compiled(mark=dynamo.decorators.mark_unbacked)
    yield "recompile_limit", compiled(recompile_limit=1)
    stance = partial(partial, torch.compiler.set_stance)
    for name in "eager_then_compile", "aot_eager_then_compile":
        yield name, compiled(within=stance(name))
    warm, cold = compiled(), compiled(within=stance("eager_on_recompile"))
    yield "eager_on_recompile", lambda size: (warm if size == 2 else cold)(2)
    for name in "dynamic_sources", "unbacked_sources":
        yield name, compiled(within=partial(torch.compiler.config.patch, {name: "L['x']"}))


def results(call, sizes):
    torch._dynamo.reset()
    torch._dynamo.eval_frame._EXAMPLE_INPUTS = None  # The stances' memory of first calls.
    forget_history()
    return {size: call(size).tolist() for size in sizes}


def is_timed():
    """Whether Inductor, given two kernels for a product, goes on to time them."""
    from torch._inductor.select_algorithm import AlgorithmSelectorCache

    kernels = [Mock(), Mock()]
    with suppress(Exception):  # These cannot be timed.
        AlgorithmSelectorCache()("mm", kernels, [], Mock())
    return [each.output_node.called for each in kernels] != [True, False]


if __name__ == "__main__":
    forget_history()  # Before the compiler is imported.
    found = {"max-autotune": is_timed()}
    for name, call in ways():
        try:
            found[name] = results(call, SIZES) != results(call, SIZES[::-1])
        except Exception as error:
            found[name] = repr(error)[:300]
    print(json.dumps(found))
