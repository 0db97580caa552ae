"""Keeps compilers from making a call's bits depend on the calls that came before it.

Workers differ in how many calls they have made, since they hold different slots and some are new.
So each call of a compiled function runs what it would run as a process's first call. That is
enforced where torch decides, and not at the many options that lead there. See
journal/bugs/compile-options-depend-on-workers.md.
"""

import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from functools import cache, wraps
from inspect import signature
from types import CodeType
from typing import Any

from samestep.core.past import Past
from samestep.device import cuda
from samestep.system.late_imports import around_import
from samestep.worker import jax_traces, value_sizes

Call = Callable[..., Any]

_SETTINGS = {
    "automatic_dynamic_shapes": False,  # With it go the profiles that other processes have left.
    "assume_static_by_default": True,
    "allow_ignore_mark_dynamic": True,
    "cache_size_limit": 2**31,  # Past a limit, new shapes would run eagerly.
    "accumulated_cache_size_limit": 2**31,
}
_STANCES_WITH_HISTORY = "eager_then_compile", "aot_eager_then_compile", "eager_on_recompile"
_INDUCTORS_DEPTH = 2000


@dataclass
class _Frame:
    """What torch is compiling."""

    has_value_size: bool = False


_frame = ContextVar[_Frame | None]("frame", default=None)
_compiles_value_sizes = False


def keep_bits_of(past: Past) -> None:
    global _compiles_value_sizes
    _compiles_value_sizes = past.compiles_value_sizes


def allow_deep_graphs() -> None:
    """Inductor raises this limit when its cache misses, which would look like a rank's own data."""
    if "torch" in sys.modules:
        sys.setrecursionlimit(max(sys.getrecursionlimit(), _INDUCTORS_DEPTH))


def forget_history() -> None:
    _once_imported("torch._dynamo", _take_over_dynamo)
    _once_imported("torch._inductor.select_algorithm", _take_over_inductor)
    _once_imported(cuda.INDUCTORS_SETTINGS, cuda.adopt_inductor)
    _once_imported("jax", _take_over_jax)
    jax_traces.review()
    if (native := sys.modules.get("torch._C")) is not None:
        # TorchScript profiles a function's first call, and runs later ones with other formulas.
        native._jit_set_profiling_mode(False)
        # A function that was optimized before this would still profile each new shape.
        native._jit_set_num_profiled_runs(2**62)


@cache
def _once_imported(name: str, action: Callable[[Any], None]) -> None:
    @contextmanager
    def importing() -> Iterator[None]:
        yield
        action(sys.modules[name])

    if name in sys.modules:
        action(sys.modules[name])
    else:
        around_import(name, importing)


def _take_over_dynamo(dynamo: Any) -> None:
    handler = dynamo.callback_handler
    starts, ends = [*handler.start_callbacks], [*handler.end_callbacks]
    dynamo.reset()  # What was compiled by now may be general.
    handler.start_callbacks += starts
    handler.end_callbacks += ends
    _wrap(dynamo.convert_frame, "_compile", _compile)
    _wrap(dynamo.exc.Unsupported, "__init__", _give_up)
    dynamo.convert_frame.register_bytecode_hook(_finish_code)
    _wrap(_torch("fx.experimental.symbolic_shapes").ShapeEnv, "create_symbol", _make_size)
    _wrap(dynamo.symbolic_convert.InstructionTranslator, "run", _trace)
    if hasattr(dynamo.eval_frame, "_callback_from_stance"):  # torch 2.4 has neither of these.
        _wrap(dynamo.eval_frame, "_callback_from_stance", _take_stance)
        dynamo.eval_frame._is_skip_guard_eval_unsafe_stance = lambda: False
    else:
        names = "_maybe_set_eval_frame", "set_eval_frame"  # Of torch 2.5 and 2.4.
        name = next(each for each in names if hasattr(dynamo.eval_frame, each))
        _wrap(dynamo.eval_frame, name, _set_callback)
        for each in _set_callback, getattr(dynamo.eval_frame, name):  # They run while torch traces.
            _torch("_C")._dynamo.eval_frame.skip_code(each.__code__)
    if hasattr(dynamo.types, "ConvertFrameReturn"):
        _wrap(dynamo.convert_frame.ConvertFrameAssert, "__call__", _look_at_frame)
    else:  # This torch cannot skip just one call, so it must trace those with no tensor too.
        dynamo.convert_frame.has_tensor_in_frame = lambda _: True


def _take_over_jax(_jax: Any) -> None:
    tracing, pjit = (
        sys.modules.get(f"jax._src.{x}") for x in ("interpreters.partial_eval", "pjit")
    )
    if hasattr(tracing, "trace_to_jaxpr") and hasattr(pjit, "_infer_params_cached"):
        _wrap(tracing, "trace_to_jaxpr", jax_traces.trace)


def _take_over_inductor(module: Any) -> None:
    _wrap(module.AlgorithmSelectorCache, "__call__", _choose_kernel)


def _compile(compile_frame: Call, /, *arguments: Any, **keywords: Any) -> Any:
    """torch keeps settings for each thread, and a function's own options lie over those."""
    given = signature(compile_frame).bind(*arguments, **keywords).arguments
    if given["export"] or _torch("compiler").is_compiling() or _torch("_guards").detect_fake_mode():
        return compile_frame(*arguments, **keywords)  # A graph is being recorded, and not run.
    token = _frame.set(_Frame())
    try:
        with _torch("_dynamo").config.patch(_SETTINGS):
            return compile_frame(*arguments, **keywords)
    finally:
        _frame.reset(token)


def _make_size(create_symbol: Call, /, *arguments: Any, **keywords: Any) -> Any:
    """A size is a constant, since a kernel for a symbol is tuned by the first size it meets."""
    if not _frame.get():
        return create_symbol(*arguments, **keywords)
    call = signature(create_symbol).bind(*arguments, **keywords)
    source, item = call.arguments["source"], _torch("_dynamo.source").CallMethodItemSource
    # Not so a nested tensor's ragged axis, a symbol that torch will remove, or a tensor's value.
    if type(call.arguments["val"]) is int and not (source.is_ephemeral() or type(source) is item):
        static = _torch("fx.experimental.symbolic_shapes").DimDynamic.STATIC
        call.arguments.update(dynamic_dim=static, constraint_dim=None)
    return create_symbol(*call.args, **call.kwargs)


def _trace(run: Call, tracer: Any) -> None:
    """What cannot be traced runs eagerly, but only in the calls that would fail in the same way.

    torch would give up on the function for good, or cut its graph and forget why. Here the guards
    of the trace that failed go with that decision.
    """
    dynamo, output = _torch("_dynamo"), tracer.output
    errors, failed = dynamo.exc, vars(tracer.speculation_log).setdefault("samestep", [])
    try:
        run(tracer)
    except errors.SpeculationRestartAnalysis:
        sizes, ordered = output.input_source_to_sizes_strides, output.guard_on_key_order
        failed.append((list(output.guards), dict(sizes), set(ordered)))
        raise
    except Exception as error:
        is_soft = isinstance(error, errors.SkipFrame | errors.Unsupported | errors.UserError)
        is_soft |= dynamo.config.suppress_errors and not isinstance(error, errors.RestartAnalysis)
        if not is_soft or tracer.one_graph or getattr(tracer, "error_on_graph_break", False):
            raise
        runs_eagerly = True
    else:
        runs_eagerly = bool(_frame.get()) and _is_general(output.graph)
    if runs_eagerly:
        as_written = dynamo.bytecode_transformation.cleaned_instructions(tracer.f_code)
        output.output_instructions[:] = as_written
    for each in failed:
        _add_guards(output, *each)


def _give_up(make_error: Call, /, *arguments: Any, **keywords: Any) -> None:
    make_error(*arguments, **keywords)
    if (frame := _frame.get()) and not _compiles_value_sizes:
        frame.has_value_size |= value_sizes.is_at_one()


def _finish_code(original: CodeType, made: CodeType) -> CodeType | None:
    frame = _frame.get()
    return value_sizes.with_eager_calls(made, original) if frame and frame.has_value_size else None


def _is_general(graph: Any) -> bool:
    """Whether a size is still a symbol with a first value, as one from `item()` may be."""
    shapes, torch = _torch("fx.experimental.symbolic_shapes"), sys.modules["torch"]
    values = (node.meta.get("example_value") for node in graph.nodes)
    sizes = (size for each in values if isinstance(each, torch.Tensor) for size in each.shape)
    symbols = (x for x in sizes if isinstance(x, torch.SymInt) and not shapes.is_nested_int(x))
    return any(each.node.expr.free_symbols and each.node.has_hint() for each in symbols)


def _add_guards(output: Any, guards: list[Any], sizes: dict[Any, Any], ordered: set[Any]) -> None:
    output.input_source_to_sizes_strides |= sizes
    output.guard_on_key_order.update(ordered)
    matched = {mark for guard in output.guards for mark in _tensor_of(guard)}
    for guard in guards:
        if not _tensor_of(guard) & matched:
            output.guards.add(guard)


def _tensor_of(guard: Any) -> set[object]:
    """The name and the identity of the tensor that it matches. None may be matched twice."""
    if getattr(guard.inner_create_fn(), "__name__", "") != "TENSOR_MATCH":
        return set()
    value = getattr(guard.create_fn, "keywords", {}).get("value")
    value = value() if callable(value) else value  # A weak reference.
    return {guard.name} if value is None else {guard.name, id(value)}


def _look_at_frame(convert: Call, converter: Any, frame: Any, /, *rest: Any, **named: Any) -> Any:
    """A function that is called without a tensor may get one the next time."""
    result = convert(converter, frame, *rest, **named)
    if not _torch("_dynamo").convert_frame.has_tensor_in_frame(frame):
        result.apply_to_code = False
    return result


def _take_stance(from_stance: Call, callback: Any) -> Any:
    if callback is False:  # That means: compiled if it has been compiled before.
        return None
    has_history = _torch("_dynamo").eval_frame._stance.stance in _STANCES_WITH_HISTORY
    return callback if has_history else from_stance(callback)


def _set_callback(set_callback: Call, callback: Any) -> Any:
    """What `_take_stance` does, for a torch that has no stances."""
    return set_callback(None if callback is False else callback)


def _choose_kernel(select: Call, /, *arguments: Any, **keywords: Any) -> Any:
    """`max-autotune` would take the fastest, and no two workers measure the same times."""
    call = signature(select).bind(*arguments, **keywords)
    choices, usual = call.arguments["choices"], _torch("_inductor.select_algorithm")
    libraries = [each for each in choices if isinstance(each, usual.ExternKernelCaller)]
    call.arguments["choices"] = (libraries or [each for each in choices if each is not None])[:1]
    return select(*call.args, **call.kwargs)


def _wrap(owner: Any, name: str, wrapper: Call) -> None:
    inner = getattr(owner, name)

    @wraps(inner)
    def outer(*arguments: Any, **keywords: Any) -> Any:
        return wrapper(inner, *arguments, **keywords)

    setattr(owner, name, outer)


def _torch(module: str) -> Any:
    return sys.modules[f"torch.{module}"]
