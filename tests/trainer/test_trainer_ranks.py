"""A rank that the program takes from a Trainer counts as kept. The Trainer's own reads do not."""

import pytest

from tests.interface.small_jobs import run, write

pytestmark = pytest.mark.slow
pytest.importorskip("transformers")
READS = """
import samestep.transformers, torch, transformers
from samestep.worker.start import first_rank

args = transformers.TrainingArguments("out", use_cpu=True, report_to=[])
trainer = transformers.Trainer(torch.nn.Linear(1, 1), args)
for read in (
    lambda: args.process_index,
    lambda: args.should_save,
    trainer.is_world_process_zero,
    lambda: trainer.accelerator.is_main_process,
    lambda: trainer.accelerator.process_index,
):
    assert first_rank.as_read() is None
    read()
    assert first_rank.as_read() == 0
    first_rank._read.clear()
"""


def test_each_way_to_ask_a_trainer_for_the_rank_is_noted(shell):
    write(shell, before=READS, steps=1)
    run(shell, workers=1)
