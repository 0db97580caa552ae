"""What DistributedDataParallel does, as one loop over committed steps.

After each step every rank holds the gradient of the mean loss over the whole global batch, and
the buffers that slot 0 left. Each slot starts from the same model and sends its own gradient,
so neither depends on which rank ran which slot.
"""

from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext
from dataclasses import dataclass
from functools import partial
from itertools import compress
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.optim.optimizer import register_optimizer_step_pre_hook

from samestep import Job, Part, Step
from samestep.core.errors import UsageError
from samestep.worker.tensors import as_array, as_dtype, empty_tensor, tensor_view

LossFunction = Callable[[Part], Tensor | tuple[Tensor, float | Tensor]]

_BUCKET_BYTES = 8 << 20
_THREADED_BYTES = 1 << 20  # A smaller copy takes less time than starting a thread does.
_TALLY = "torch.tally"  # A slot's weight, and its loss times that weight.
_USED = "torch.used"  # For each parameter, 1 if the slot gave it a gradient.
_BUFFERS = "torch.buffers"
_LOSS = "loss"  # The mean itself, so that the ledger keeps it for `status` and `show`.


def backward(job: Job, model: nn.Module, loss: LossFunction) -> Iterator[tuple[Step, Tensor]]:
    """Yield each committed step and its mean loss, with every parameter's `.grad` set.

    `loss(part)` runs the model on `part.records` and returns their mean loss. If that is a mean
    over something else, such as unpadded tokens, it returns `(mean, how many)`. It is never
    given an empty part, and it may run more than once for a step.
    """
    if not isinstance(model, nn.Module):
        raise UsageError(f"model must be a torch.nn.Module, not a {type(model).__name__}")
    for step, outcome in job.steps(partial(_run_step, model, loss)):
        outcome.apply()
        # Such a mistake shows at once, while a later step may be skipped for its loss.
        with _refusing_lost_gradients(model) if step.number < 2 else nullcontext():
            yield step, outcome.loss


class _Bucket:
    """Parameters of one dtype whose gradients lie end to end in one vector."""

    def __init__(self, key: str, dtype: torch.dtype) -> None:
        self.key = key
        self.dtype = dtype
        self.size = 0
        self.offsets: dict[nn.Parameter, int] = {}

    def add(self, parameter: nn.Parameter) -> None:
        self.offsets[parameter] = self.size
        self.size += parameter.numel()

    def view(self, vector: Tensor, parameter: nn.Parameter) -> Tensor:
        # Optimizers expect a gradient to be laid out like its parameter, channels-last included.
        strides = parameter.stride()
        if not parameter.is_contiguous():
            strides = torch.empty_like(parameter, device="meta").stride()
        return vector[self.offsets[parameter] :].as_strided(parameter.shape, strides)


def _plan_buckets(model: nn.Module) -> list[_Bucket]:
    """A function of the model alone, so a restarted rank agrees with the others."""
    buckets: list[_Bucket] = []
    filling: dict[torch.dtype, _Bucket] = {}
    for name, parameter in reversed(list(model.named_parameters())):  # Backward's usual order.
        if not parameter.requires_grad:
            continue
        # A gradient times its slot's weight could overflow float16.
        dtype = torch.float32 if parameter.dtype is torch.float16 else parameter.dtype
        bucket = filling.get(dtype)
        if bucket is None or (bucket.size + parameter.numel()) * dtype.itemsize > _BUCKET_BYTES:
            bucket = filling[dtype] = _Bucket(f"torch.grad.{name}", dtype)
            buckets.append(bucket)
        bucket.add(parameter)
    if not buckets:
        raise UsageError("the model has no parameter that requires a gradient")
    return buckets


class _Sender:
    """Moves one slot's gradients into shared memory, and sends each bucket once it is full."""

    def __init__(self, part: Part, buckets: list[_Bucket], weight: float) -> None:
        self._part = part
        self._weight = weight
        self._missing = {bucket: set(bucket.offsets) for bucket in buckets}
        self._vectors: dict[_Bucket, NDArray[Any]] = {}
        self.used: set[nn.Parameter] = set()

    def run(self, loss: Tensor | None) -> None:
        if loss is not None and loss.requires_grad:
            with ExitStack() as hooks:
                for bucket in self._missing:
                    for parameter in bucket.offsets:
                        register: Any = parameter.register_post_accumulate_grad_hook
                        hooks.enter_context(register(partial(self._take, bucket)))
                torch.autograd.backward(loss)
        for bucket, missing in self._missing.items():
            for parameter in list(missing):
                self._take(bucket, parameter)

    @torch.no_grad()
    def _take(self, bucket: _Bucket, parameter: nn.Parameter) -> None:
        missing = self._missing[bucket]
        if parameter not in missing:
            raise UsageError(
                "a parameter got two gradients in one backward pass; "
                "pass use_reentrant=False to torch.utils.checkpoint"
            )
        missing.remove(parameter)
        if bucket not in self._vectors:
            shape, dtype = (bucket.size,), as_dtype(bucket.dtype)
            self._vectors[bucket] = self._part.buffer(bucket.key, shape, dtype)
        target = bucket.view(tensor_view(self._vectors[bucket]), parameter)
        if parameter.grad is None:
            target.zero_()
        else:
            torch.mul(parameter.grad.to_dense().to(bucket.dtype), self._weight, out=target)
            parameter.grad = None  # The next layer's gradient can then reuse this warm memory.
            self.used.add(parameter)
        if not missing:
            self._part.contribute(bucket.key, self._vectors.pop(bucket))


class _Buffers:
    """The buffers that belong to the model's state_dict, as one vector of their bits."""

    def __init__(self, model: nn.Module) -> None:
        self._places = [
            (module, name, buffer)
            for module in model.modules()
            for name, buffer in module.named_buffers(recurse=False, remove_duplicate=False)
            if name not in module._non_persistent_buffers_set
        ]

    def save(self) -> NDArray[np.int64]:
        pieces = []
        for module, name, original in self._places:
            buffer = getattr(module, name)  # The forward pass may have assigned a new tensor.
            if buffer is None or (buffer.shape, buffer.dtype) != (original.shape, original.dtype):
                raise UsageError(
                    f"buffer {name!r} of {type(module).__name__} changed its shape or dtype in "
                    "the forward pass; if it is a cache, register it with persistent=False"
                )
            pieces.append(as_array(buffer).tobytes())
        pieces.append(bytes(-sum(map(len, pieces)) % 8))
        return np.frombuffer(b"".join(pieces), np.int64)

    def load(self, saved: NDArray[np.int64]) -> None:
        offset = 0
        for module, name, original in self._places:
            array = as_array(original)
            array[...] = np.ndarray(array.shape, array.dtype, saved, offset)
            offset += array.nbytes
            module._buffers[name] = original


class _Means:
    """Private copies of the buckets' sums, divided on the way.

    The vote does not depend on them, so a thread makes the large ones while the step commits.
    """

    def __init__(self, step: Step, buckets: list[_Bucket], weight: float) -> None:
        self._gradients: list[tuple[nn.Parameter, Tensor]] = []
        self._copies: list[Future[None]] = []
        thread = ThreadPoolExecutor(1)
        try:
            for bucket in buckets:
                total = step.result(bucket.key)
                vector = empty_tensor(total.shape, total.dtype)
                if total.nbytes < _THREADED_BYTES:
                    _divide(total, weight, vector)
                else:
                    self._copies.append(thread.submit(_divide, total, weight, vector))
                self._gradients += [(each, bucket.view(vector, each)) for each in bucket.offsets]
        finally:
            thread.shutdown(wait=False)

    def take(self) -> list[tuple[nn.Parameter, Tensor]]:
        """Lets go of them, so that the next step can reuse their memory."""
        for copy in self._copies:
            copy.result()
        gradients, self._gradients = self._gradients, []
        return gradients


@dataclass(frozen=True)
class _Outcome:
    """What a step will do to the model, if it commits."""

    loss: Tensor
    means: _Means
    used: set[nn.Parameter]
    buffers: _Buffers
    new_buffers: NDArray[np.int64]

    def apply(self) -> None:
        self.buffers.load(self.new_buffers)
        for parameter, gradient in self.means.take():
            if parameter in self.used:
                parameter.grad = gradient.to(parameter.dtype)


def _run_step(model: nn.Module, loss: LossFunction, step: Step) -> _Outcome:
    buckets = _plan_buckets(model)
    parameters = [parameter for bucket in buckets for parameter in bucket.offsets]
    buffers = _Buffers(model)
    old_buffers = buffers.save()
    for part in step.parts:
        model.zero_grad()
        try:
            mean, weight = _weighted_loss(loss, part)
            # Sent first, so that early buckets can be divided while the last is being summed.
            weighted = 0.0 if mean is None else weight * mean.item()
            part.contribute(_TALLY, np.array([weight, weighted]))
            if old_buffers.size:
                part.broadcast(_BUFFERS, buffers.save() if part.slot == 0 else None, root=0)
            sender = _Sender(part, buckets, weight)
            sender.run(mean)
        finally:
            buffers.load(old_buffers)  # For the next slot, a retry, or a copy of the state.
        part.contribute(_USED, np.array([p in sender.used for p in parameters], np.int64))

    total_weight, total_loss = step.result(_TALLY).tolist()
    mean_loss = total_loss / total_weight if total_weight else float("nan")
    for part in step.parts:
        part.broadcast(_LOSS, mean_loss, root=0)
    return _Outcome(
        loss=torch.tensor(mean_loss, dtype=torch.float64),
        means=_Means(step, buckets, total_weight or 1.0),
        used=set(compress(parameters, step.result(_USED))),
        buffers=buffers,
        new_buffers=np.array(step.result(_BUFFERS)) if old_buffers.size else old_buffers,
    )


def _weighted_loss(loss: LossFunction, part: Part) -> tuple[Tensor | None, float]:
    if not len(part.ids):
        return None, 0.0
    returned = loss(part)
    is_pair = isinstance(returned, tuple) and len(returned) == 2
    mean, count = returned if is_pair else (returned, len(part.ids))
    if not isinstance(mean, Tensor) or mean.numel() != 1:
        got = f"shape {list(mean.shape)}" if isinstance(mean, Tensor) else type(mean).__name__
        raise UsageError(
            f"the loss function must return a one-element tensor, or (tensor, count); got {got}"
        )
    weight = float(count)
    if not 0 <= weight < float("inf"):
        raise UsageError(f"the loss function returned a count of {weight}; it must be 0 or more")
    return (mean if weight else None), weight  # A mean over nothing is NaN, and must not spread.


def _divide(total: NDArray[Any], weight: float, vector: Tensor) -> None:
    if vector.dtype is torch.bfloat16:  # NumPy's arithmetic on these is not vectorized.
        np.copyto(as_array(vector), total)
        vector.div_(weight)
    else:
        np.divide(total, weight, out=as_array(vector))


def _is_usable(gradient: Tensor) -> bool:
    """A program may clear any other on purpose."""
    return bool(gradient.any() and gradient.isfinite().all())


@contextmanager
def _refusing_lost_gradients(model: nn.Module) -> Iterator[None]:
    """Two habits from DDP would silently lose data: clearing first, and updating every n steps."""
    versions = [p._version for p in model.parameters()]  # These reveal a hand-written update.
    stepped: list[object] = []
    given = {p for p in model.parameters() if p.grad is not None and _is_usable(p.grad)}

    def before_update(optimizer: Any, *_: object) -> None:
        stepped.append(optimizer)
        own = [p for group in optimizer.param_groups for p in group["params"] if p in given]
        if own and not any(p.grad is not None and p.grad.any() for p in own):
            raise UsageError(
                f"the gradients were cleared before {type(optimizer).__name__} applied them, so "
                "it would learn nothing. Remove zero_grad(): the loop's body begins after backward"
            )

    with register_optimizer_step_pre_hook(before_update):
        yield
    if stepped or versions != [p._version for p in model.parameters()]:
        return
    if any(p.grad is not None and p.grad.any() for p in model.parameters()):
        raise UsageError(
            "a step's gradients were neither applied nor cleared, and they do not add up across "
            "steps. To accumulate, raise global_batch and slots in join and update at every "
            "step. If they were applied or skipped on purpose, call model.zero_grad() afterwards"
        )
