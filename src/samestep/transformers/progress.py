"""The trainer's part of the job's state. It is the same on all ranks, so it holds no timing."""

import math
import os
from typing import Any

import torch
from transformers.trainer_callback import ExportableState

from samestep.core.entries import digest_of
from samestep.state.digest import digests
from samestep.transformers import tallies
from samestep.transformers.history import History
from samestep.transformers.tallies import Sums

_COUNTS = tallies.FLOS, tallies.INPUT_TOKENS
OF_STATE = "global_step", "epoch", "best_metric", "best_global_step", *_COUNTS
_OWN = "window", "window_steps", "window_loss", "earlier_loss", "tokens", "best_saved"


class Progress:
    def __init__(self, trainer: Any) -> None:
        self._trainer = trainer
        callbacks = trainer.callback_handler.callbacks
        self._callbacks = [each for each in callbacks if isinstance(each, ExportableState)]
        # The window is the steps since the loss was last logged.
        self.window: Sums = {}
        self.window_steps, self.window_loss, self.earlier_loss = 0, 0.0, 0.0
        self.tokens = 0
        self.best_saved: int | None = None  # The step of `best_model_checkpoint`.
        self.has_saved = False  # Whether the latest step has a folder.
        self._unscheduled: dict[str, bool] = {}  # That, if the arguments would say otherwise.
        state = trainer.state
        self._schedule = trainer.args.save_strategy, state.save_steps, state.max_steps
        self.history = History()
        self._best: dict[str, torch.Tensor] = {}

    def add_step(self, loss: float, sums: Sums) -> None:
        """Takes the tallies out of `sums`."""
        state = self._trainer.state
        if sums.pop(tallies.NAN_LOSS, 0):
            loss = math.nan
        if self._trainer.args.logging_nan_inf_filter and not math.isfinite(loss):
            loss = self.window_loss / (1 + self.window_steps)
        self.window_loss += loss
        self.window_steps += 1
        state.total_flos += sums.pop(tallies.FLOS, 0)
        state.num_input_tokens_seen += int(sums.pop(tallies.INPUT_TOKENS, 0))
        self.tokens += int(sums.pop(tallies.TOKENS, 0))
        for name, value in tallies.take_averaged(sums).items():
            self.window[name] = self.window.get(name, 0.0) + value

    def close_window(self) -> dict[str, float]:
        logs = {"loss": self.window_loss / self.window_steps}
        logs |= {name: x for name, x in tallies.means(self.window).items() if name not in logs}
        self.earlier_loss += self.window_loss
        self.window, self.window_steps, self.window_loss = {}, 0, 0.0
        return logs | self.trls_count()

    def trls_count(self) -> dict[str, float]:
        return {tallies.TOKENS: self.tokens} if tallies.is_trls(self._trainer) else {}

    def remember(self, logs: dict[str, Any]) -> None:
        """A restarted worker will have these in `log_history`."""
        state = self._trainer.state
        entry = logs | {"epoch": state.epoch, "step": state.global_step}
        if self._trainer.args.include_num_input_tokens_seen != "no":
            entry[tallies.INPUT_TOKENS] = state.num_input_tokens_seen
        self.history.remember(entry)

    def note_best_folder(self) -> None:
        """A step's save may come before its evaluation, or after."""
        state = self._trainer.state
        if self.has_saved and state.best_global_step == state.global_step:
            self.best_saved = state.global_step
            state.best_model_checkpoint = self.folder(state.global_step)

    def folder(self, step: int) -> str:
        return os.path.join(self._trainer._get_output_dir(None), f"checkpoint-{step}")

    def keep_best(self) -> None:
        """Like the stock Trainer, it keeps only the adapter of a PEFT model."""
        model = self._trainer.model
        frozen = {name for name, each in model.named_parameters() if not each.requires_grad}
        adapters = set(getattr(model, "peft_config", ()))
        left_out = {name for name in frozen if adapters and adapters.isdisjoint(name.split("."))}
        self._best = {}  # So that there are never two copies.
        self._best = {x: y.detach().clone() for x, y in self.tensors().items() if x not in left_out}

    def load_best(self) -> bool:
        tensors = self.tensors()
        with torch.no_grad():
            for name, best in self._best.items():
                tensors[name].copy_(best)
        return bool(self._best)

    def tensors(self) -> dict[str, torch.Tensor]:
        model = self._trainer.model
        saved = model.state_dict().keys()
        buffers = {name: each for name, each in model.named_buffers() if name in saved}
        return dict(model.named_parameters()) | buffers

    def digest_of_weights(self) -> int:
        return digest_of(sorted(digests({"model": self.tensors()}).items()))

    def end_pass(self) -> None:
        is_as_due = self.has_saved == self._is_save_due()
        self._unscheduled = {} if is_as_due else {"has_saved": self.has_saved}

    def _is_save_due(self) -> bool:
        state, (strategy, every, last) = self._trainer.state, self._schedule
        if not state.global_step or strategy not in ("steps", "epoch"):
            return False
        rest = state.epoch % 1 if strategy == "epoch" else state.global_step % (every or last)
        return bool(rest == 0 or state.global_step == last)

    def state_dict(self) -> dict[str, Any]:
        state = self._trainer.state
        return {
            **self._unscheduled,
            **{name: getattr(state, name) for name in OF_STATE},
            **{name: getattr(self, name) for name in _OWN},
            "control": dict(vars(self._trainer.control)),
            "callbacks": [each.state()["attributes"] for each in self._callbacks],
            "history": self.history.agreed,
            "best": self._best,
        }

    def load_state_dict(self, saved: dict[str, Any]) -> None:
        state = self._trainer.state
        vars(state).update({name: saved[name] for name in OF_STATE})
        vars(self).update({name: saved[name] for name in _OWN})
        vars(self._trainer.control).update(saved["control"])
        for callback, attributes in zip(self._callbacks, saved["callbacks"], strict=True):
            for name, value in attributes.items():
                setattr(callback, name, value)
        self._unscheduled = {name: saved[name] for name in saved.keys() & {"has_saved"}}
        self._best, self.has_saved = saved["best"], saved.get("has_saved", self._is_save_due())
        state.log_history[:] = self.history.load(saved["history"])
        state.best_model_checkpoint = self.best_saved and self.folder(self.best_saved)
