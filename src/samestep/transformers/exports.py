"""The `checkpoint-N` folders. They hold a model to load, and no resume reads them."""

import shutil
from pathlib import Path
from typing import Any
from uuid import uuid4

from transformers.trainer_utils import rotate_checkpoints, sort_checkpoints

from samestep.transformers.progress import Progress


def export(trainer: Any, folder: str) -> None:
    """The folder appears whole or not at all."""
    target = Path(folder)
    draft = target.with_name(f".{target.name}.{uuid4().hex}.draft")
    try:
        trainer.save_model(str(draft), _internal_call=True)
        trainer.state.save_to_json(draft / "trainer_state.json")
        if target.exists():
            target.rename(old := draft.with_suffix(".old"))
            shutil.rmtree(old)
        draft.rename(target)
    finally:
        shutil.rmtree(draft, ignore_errors=True)
    rotate_checkpoints(
        output_dir=trainer.args.output_dir,
        save_total_limit=trainer.args.save_total_limit,
        best_model_checkpoint=trainer.state.best_model_checkpoint,
        use_mtime=True,
    )


def settle_best(trainer: Any, progress: Progress) -> None:
    """Call it once the best model is loaded. Its step may have had no save, or lost that."""
    args, state = trainer.args, trainer.state
    if state.best_global_step is None:  # Nothing is to be saved.
        return
    state.best_model_checkpoint = best = progress.folder(state.best_global_step)
    if not args.should_save:
        return
    if not Path(best).exists():
        export(trainer, best)
    for folder in sort_checkpoints(args.output_dir) if args.save_total_limit == 1 else ():
        if Path(folder) != Path(best):
            shutil.rmtree(folder, ignore_errors=True)
