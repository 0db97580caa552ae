# An attribute that a wrapper in `state` saves was called carried

**Found by** an independent test with Hugging Face's Trainer.

**How it showed.** An object in `state` saved and restored `trainer.tokens`. After a minute of steps, a resume exited 2 and named that attribute.

**Cause.** The search came to the trainer through a variable. A number has no identity, so nothing showed that a `state_dict` had copied it.

**Fix.** What the search finds is [saved](../saving-carried-data.md). The attribute is restored twice, to the same value.

**Test.** "saved through a wrapper", in `tests/state/test_restored_data.py`.
