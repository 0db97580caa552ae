# A use of `num_items_in_batch` went unseen

**Found by** an independent test of the Trainer.

**How it showed.** A loss that divided by `torch.tensor(num_items_in_batch)` was weighted by records. No release had this.

**Cause.** The count learned of a use only through `__torch_function__`, which that call passes by.

**Fix.** It also has `__torch_dispatch__`, and no storage of its own.

**Test.** tests/trainer/test_trainer_meddling.py, with `new_count`.

**Cost.** None that is known.
