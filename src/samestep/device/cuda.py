"""The calls that samestep makes to CUDA, all through torch, and only if the program imported it.

Nothing here starts CUDA for a program that does not use it.
"""

import os
import sys
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import Any, Protocol

from samestep.device import visible

PLACE = "cuda"
INDUCTORS_SETTINGS = "torch._inductor.config"
"""What torch calls this worker's device."""

ALIGNMENT = 256
"""cuBLAS chooses a kernel by the alignment of its operands, up to so many bytes."""

_FOR_ALL_DEVICES = 1  # cudaHostRegisterPortable


class Event(Protocol):
    """The end of a copy that runs in the background."""

    def query(self) -> bool: ...
    def synchronize(self) -> None: ...


def holds(value: Any) -> bool:
    """Whether a tensor or a storage lies on a device."""
    return bool(value.is_cuda)


def is_present() -> bool:
    return "torch" in sys.modules and _has_device()


def is_started() -> bool:
    return is_present() and bool(_torch().cuda.is_initialized())


def make_deterministic() -> None:
    """Makes torch choose kernels that give the same bits in every run, once CUDA has started."""
    if is_present():
        for name, value in visible.DEFAULTS.items():  # For a program that has no launcher.
            os.environ.setdefault(name, value)
        if is_started():  # `_lazy_call` would hold the lock of CUDA's start even now.
            _choose_deterministic_kernels()
        else:
            _torch().cuda._lazy_call(_choose_deterministic_kernels)


def adopt_inductor(settings: Any) -> None:
    """Call once `INDUCTORS_SETTINGS` has been imported, which may be after CUDA's start."""
    if is_started():
        _stop_timing_kernels(settings)


def seed(value: int) -> None:
    if is_started():
        for generator in generators():
            generator.manual_seed(value)
    elif is_present():
        _torch().cuda.manual_seed_all(value)  # It takes effect when CUDA starts, but is slow.


def generators() -> Sequence[Any]:
    """The global random generator of each device."""
    return _torch().cuda.default_generators if is_started() else ()


def describe() -> dict[str, str]:
    """What decides the bits of a kernel, besides the program and torch."""
    if not is_started():
        return {}
    torch = _torch()
    card = torch.cuda.get_device_properties(torch.cuda.current_device())
    facts = {
        "gpu": f"{card.name}, {card.multi_processor_count} multiprocessors",
        "cuda": str(torch.version.cuda),
        "cudnn": str(torch.backends.cudnn.version()),
    }
    with suppress(OSError):
        facts["gpu driver"] = Path("/sys/module/nvidia/version").read_text().strip()
    return facts


def pin(address: int, size: int) -> Callable[[], object]:
    """Lets devices copy to and from this memory in the background. Returns what undoes that."""
    runtime = _torch().cuda.cudart()
    _torch().cuda.check_error(runtime.cudaHostRegister(address, size, _FOR_ALL_DEVICES))
    return partial(runtime.cudaHostUnregister, address)


def copy_out(target: Any, source: Any) -> Event:
    """Copies to pinned memory on a side stream, after the kernels that were started so far.

    Keep both tensors, and leave them unchanged, until the event.
    """
    cuda, stream = _torch().cuda, _stream(source.device, "out")
    stream.wait_stream(cuda.current_stream(source.device))
    with cuda.stream(stream):
        target.copy_(source, non_blocking=True)
    event: Event = stream.record_event()
    return event


def copy_in(source: Any, place: Any) -> tuple[Any, Event]:
    """Copies pinned memory into a new tensor at once, beside any kernels that are running."""
    cuda, stream = _torch().cuda, _stream(place, "in")
    with cuda.stream(stream):  # Memory of the program's stream might still be in use by a kernel.
        target = source.to(place, non_blocking=True)
    return target, stream.record_event()


def hand_over(tensor: Any, copied: Event) -> None:
    """Lets the program's kernels use and free what `copy_in` has returned."""
    stream = _torch().cuda.current_stream(tensor.device)
    stream.wait_event(copied)
    tensor.record_stream(stream)


def read_later(number: Any) -> Callable[[], float]:
    """Returns what gives a tensor's one value, without waiting for the kernels started later."""
    if not number.is_cuda:
        return partial(float, number.item())
    copy = number.to("cpu", non_blocking=True)
    copied = _torch().cuda.current_stream(number.device).record_event()
    return lambda: copied.synchronize() or float(copy)


def _choose_deterministic_kernels() -> None:
    torch = _torch()
    torch.backends.cudnn.benchmark = False  # It picks kernels by timing them.
    if not torch.are_deterministic_algorithms_enabled():  # Keep a program's own `warn_only`.
        if torch.cuda.is_initialized():
            torch.use_deterministic_algorithms(True)
        else:  # That imports the compiler, which is unsafe under the lock of CUDA's start.
            torch.set_deterministic_debug_mode("error")
        # Filling each new tensor costs time, and only hides a read of memory that was never set.
        torch.utils.deterministic.fill_uninitialized_memory = False
    _stop_timing_kernels(sys.modules.get(INDUCTORS_SETTINGS))


def _stop_timing_kernels(settings: Any) -> None:
    """Inductor would otherwise choose how to cut a reduction by timing it."""
    if hasattr(settings, "deterministic"):  # An older torch has no such mode.
        settings.deterministic = True


@cache
def _has_device() -> bool:
    return bool(_torch().cuda.device_count())


@cache
def _stream(place: Any, direction: str) -> Any:
    """Each direction has a stream, since the link carries both at once."""
    return _torch().cuda.Stream(place)


def _torch() -> Any:
    return sys.modules["torch"]
