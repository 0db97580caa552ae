"""The trainer's part of the job's state. It is the same on all ranks, so it holds no timing."""

import json
import math
import os
from typing import Any

import numpy as np
import torch
from transformers.trainer_callback import ExportableState

from samestep.transformers import tallies
from samestep.transformers.tallies import Sums

_OF_STATE = "global_step", "epoch", "best_metric", "best_global_step"
_COUNTS = tallies.FLOS, tallies.INPUT_TOKENS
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
        # Lines of JSON. As a list it would be walked at every step.
        self._history = np.zeros(0, np.uint8)
        self._best: dict[str, torch.Tensor] = {}

    def add_step(self, loss: float, sums: Sums) -> None:
        """Takes the tallies out of `sums`."""
        state = self._trainer.state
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
        line = np.frombuffer(f"{json.dumps(entry)}\n".encode(), np.uint8)
        self._history = np.concatenate([self._history, line])

    def note_saved(self) -> None:
        state = self._trainer.state
        if state.best_global_step == state.global_step:
            self.best_saved = state.global_step
            state.best_model_checkpoint = self.folder(state.global_step)

    def folder(self, step: int) -> str:
        return os.path.join(self._trainer.args.output_dir, f"checkpoint-{step}")

    def keep_best(self) -> None:
        """Like the stock Trainer, it keeps only the adapter of a PEFT model."""
        model = self._trainer.model
        frozen = {name for name, each in model.named_parameters() if not each.requires_grad}
        left_out = frozen if hasattr(model, "peft_config") else set()
        self._best = {}  # So that there are never two copies.
        self._best = {
            x: y.detach().clone() for x, y in self._tensors().items() if x not in left_out
        }

    def load_best(self) -> bool:
        tensors = self._tensors()
        with torch.no_grad():
            for name, best in self._best.items():
                tensors[name].copy_(best)
        return bool(self._best)

    def _tensors(self) -> dict[str, torch.Tensor]:
        model = self._trainer.model
        saved = model.state_dict().keys()
        buffers = {name: each for name, each in model.named_buffers() if name in saved}
        return dict(model.named_parameters()) | buffers

    def state_dict(self) -> dict[str, Any]:
        state = self._trainer.state
        return {
            **{name: getattr(state, name) for name in (*_OF_STATE, *_COUNTS)},
            **{name: getattr(self, name) for name in _OWN},
            "control": dict(vars(self._trainer.control)),
            "callbacks": [each.state()["attributes"] for each in self._callbacks],
            "history": self._history,
            "best": self._best,
        }

    def load_state_dict(self, saved: dict[str, Any]) -> None:
        state = self._trainer.state
        vars(state).update({name: saved[name] for name in (*_OF_STATE, *_COUNTS)})
        vars(self).update({name: saved[name] for name in _OWN})
        vars(self._trainer.control).update(saved["control"])
        for callback, attributes in zip(self._callbacks, saved["callbacks"], strict=True):
            for name, value in attributes.items():
                setattr(callback, name, value)
        self._history, self._best = saved["history"], saved["best"]
        state.log_history = list(map(json.loads, self._history.tobytes().splitlines()))
        state.best_model_checkpoint = self.best_saved and self.folder(self.best_saved)
