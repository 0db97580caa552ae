"""The `checkpoint-N` folders. They hold a model to load, and no resume reads them.

They are the user's data. A step that is run again may be part of a replay, a fork or a resume that
will be refused. So its pass replaces and deletes none, and only lends `on_save` one that is gone.
"""

import json
import os
import re
import shutil
from contextlib import suppress
from pathlib import Path
from typing import Any
from uuid import uuid4

from samestep.system.atomic import sync_name
from samestep.transformers.callbacks import callbacks_of
from samestep.transformers.progress import Progress
from samestep.worker.job import Job
from samestep.worker.seeding import generators_kept

_STATE = "trainer_state.json"
_MARK = ".samestep.json"  # It names the job and the weights, and comes last.


class Exports:
    def __init__(self, trainer: Any, progress: Progress, job: Job) -> None:
        self._trainer, self._progress, self._job = trainer, progress, job
        self._lent: list[Path] = []
        self._settled_step: int | None = None
        self._saved_weights: int | None = None  # Their digest, until that pass ends.

    def save(self, *, is_replay: bool) -> None:
        if callbacks_of(self._trainer):
            self._saved_weights = self._progress.digest_of_weights()
        if not self._trainer.args.should_save:
            return
        step = self._trainer.state.global_step
        with self._job.unhurried():
            if not is_replay:
                self._write(step)
                self._rotate(step)
            elif not (self._folder(step) / _STATE).exists():
                self._lent = self._write(step)

    def begin_pass(self, *, is_replay: bool) -> None:
        """The folder that a replay's last pass has written stays, even if this rank had no slot."""
        if is_replay:
            self.take_back()
        self._lent = []

    def end_pass(self) -> bool:
        """Returns whether the weights have changed since its save, which only a replay can redo."""
        saved, self._saved_weights = self._saved_weights, None
        return saved is not None and saved != self._progress.digest_of_weights()

    def make_up(self) -> None:
        """Call at the job's newest state, whose folder the last rank 0 may have died writing."""
        step, self._lent = self._trainer.state.global_step, []
        if self._trainer.args.should_save and step != self._settled_step:
            if self._progress.has_saved:
                self._require(step)
            self._settled_step = step

    def take_back(self) -> None:
        """Removes what was written only for a replayed `on_save`."""
        while self._lent:
            with suppress(OSError):  # A callback has put its own files in the folder.
                path = self._lent.pop()
                path.rmdir() if path.is_dir() else path.unlink()

    def finish(self, *, has_best: bool) -> None:
        """`has_best` says that the best model is loaded. Its step may have had no save."""
        args, state = self._trainer.args, self._trainer.state
        best = state.best_global_step if has_best else None
        if best is not None:
            state.best_model_checkpoint = self._progress.folder(best)
        if args.should_save:
            if best is not None:
                self._require(best)
            if any(self._mark(step).get("job") == self._job.id for step in self._steps()):
                is_alone = best is not None and args.save_total_limit == 1
                self._rotate(state.global_step, spares_last=not is_alone)

    def _folder(self, step: int) -> Path:
        return Path(self._progress.folder(step))

    def _steps(self) -> list[int]:
        names = (each.name for each in self._folder(0).parent.glob("checkpoint-*/"))
        return sorted(int(x[1]) for name in names if (x := re.fullmatch(r"checkpoint-(\d+)", name)))

    def _mark(self, step: int) -> Any:
        with suppress(OSError, ValueError):
            return json.loads((self._folder(step) / _MARK).read_text())
        return {}

    def _require(self, step: int) -> None:
        if (mark := self._mark(step)).get("job") != self._job.id:
            with self._job.unhurried():
                if mark.get("weights") != self._progress.digest_of_weights():  # As a fork's parent.
                    self._write(step)

    def _write(self, step: int) -> list[Path]:
        """Each file appears whole, and so does a new folder. Returns the paths that are new."""
        target = self._folder(step)
        stem = f".{target.name}.{self._job.id}.{self._trainer.args.process_index}"
        for left in target.parent.glob(f"{stem}.*.draft"):  # By a process that was killed.
            shutil.rmtree(left, ignore_errors=True)
        draft = target.with_name(f"{stem}.{uuid4().hex}.draft")
        try:
            draft.mkdir(parents=True)
            with generators_kept():  # The other ranks do not save.
                self._trainer.save_model(str(draft), _internal_call=True)
            self._trainer.state.save_to_json(draft / _STATE)
            (draft / _MARK).write_text(
                json.dumps({"job": self._job.id, "weights": self._progress.digest_of_weights()})
            )
            return _move(draft, target)
        finally:
            shutil.rmtree(draft, ignore_errors=True)

    def _rotate(self, now: int, *, spares_last: bool = True) -> None:
        """It leaves later steps alone, and the folders of other jobs, such as a fork's parent."""
        limit, job = self._trainer.args.save_total_limit, self._job.id
        if not limit or limit < 0:
            return
        steps = [x for x in self._steps() if x <= now and self._mark(x).get("job", job) == job]
        best = self._trainer.state.best_model_checkpoint
        others = steps[:-1] if spares_last else steps
        folders = [x for x in map(self._folder, others) if not (best and x == Path(best))]
        for folder in folders[: max(len(steps) - limit, 0)]:
            gone = folder.with_name(f".{folder.name}.{uuid4().hex}.old")
            with suppress(OSError):
                folder.rename(gone)  # So that a kill leaves no half of it.
        for gone in self._folder(now).parent.glob(".checkpoint-*.old"):
            shutil.rmtree(gone, ignore_errors=True)


def _move(draft: Path, target: Path) -> list[Path]:
    """Whatever else is in `target` stays."""
    sources = sorted(
        [draft, *draft.rglob("*")], key=lambda x: (x.name == _MARK, x.name == _STATE, x)
    )
    places = {each: target / each.relative_to(draft) for each in sources}
    new = [each for each in places.values() if not each.exists()]
    for each in sources:
        if each.is_file():
            with each.open("rb") as file:
                os.fsync(file)
    try:
        draft.rename(target)
    except OSError:
        (target / _MARK).unlink(missing_ok=True)
        for source, place in places.items():
            place.mkdir(exist_ok=True) if source.is_dir() else source.replace(place)
    sync_name(target / _MARK)
    return new
