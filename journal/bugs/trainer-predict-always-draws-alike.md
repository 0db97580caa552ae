# Every `predict` drew the same numbers

**Found by** an independent test of the Trainer.

**How it showed.** Three sampled predictions after `train` were one. No release had this.

**Cause.** Every evaluation loop was seeded alike.

**Fix.** Only scheduled evaluations are. After `train` the generators are left to the program.

**Test.** tests/trainer/test_trainer_meddling.py, with `draws`.

**Cost.** None that is known.
