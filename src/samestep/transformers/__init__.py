"""Hugging Face's `Trainer` and TRL's `SFTTrainer`, on samestep. See docs/trainer.md."""

from samestep.transformers import ranks, version

version.check_version()  # Another version may lack what the mixin imports.
ranks.keep_accelerate_alone()

from samestep.transformers.mixin import TrainerMixin  # noqa: E402

__all__ = ["TrainerMixin"]
