# A mean over records was weighted by labels

**Found by** an independent test of the Trainer.

**How it showed.** `Wav2Vec2ForCTC` trained to another objective, since a long transcript counted several times.

**Cause.** A slot's weight was its count of labels whenever the model could take `num_items_in_batch`, used or not.

**Fix.** The count tells whether the loss has used it. If not, a slot counts by the labels of its one mean cross-entropy, or else by its records. A first attempt went by records for every such loss, which changed the common `model(**inputs).loss` from a mean over tokens to a mean of means.

**Test.** tests/trainer/test_trainer_meddling.py, with `by_records` and `own_mean`.

**Cost.** A job of 0.5.0 whose slots now have other weights exits 4 at its resume. A mean over tokens that is written by hand, and ignores the count, goes by records, as the stock Trainer's micro-batches do.
