"""The loop that the program sees: each committed step, with checks around the program's update."""

from collections.abc import Iterator

from torch import Tensor, nn

from samestep import Job, Step
from samestep.core.errors import UsageError
from samestep.torch.body import Body, LossFunction
from samestep.torch.checks import LostGradientCheck, NanCheck
from samestep.worker.session import session


def backward(job: Job, model: nn.Module, loss: LossFunction) -> Iterator[tuple[Step, Tensor]]:
    """Yield each committed step and its mean loss, with every trained parameter's `.grad` set.

    Those are the parameters of `model` and of the optimizers in the job's state.

    `loss(part)` runs the model on `part.records` and returns their mean loss. If that is a mean
    over something else, such as unpadded tokens, it returns `(mean, how many)`. It is never
    given an empty part, and it may run more than once for a step.
    """
    if not isinstance(model, nn.Module):
        raise UsageError(f"model must be a torch.nn.Module, not a {type(model).__name__}")
    state = session().state
    assert state is not None
    lost_gradients, nans = LostGradientCheck(), NanCheck()
    for step, outcome in job.steps(Body(model, loss, state.values)):
        trained = outcome.apply()
        with lost_gradients.around_update(step.number, outcome.loss, trained):
            yield step, outcome.loss
        nans.after_update(step, trained)
    nans.after_loop()
