# `steps --tensorboard s3://...` wrote into a local folder named `s3:`, and exited 0

**Found by** an independent test of the operator's tools.

**Cause.** Every path of a command that only reads a job was taken to accept a URL, except `--output`.

**Fix.** `--tensorboard` and `--secret-file` refuse a URL, as `--output` does.

**Test.** `test_refusal` in `tests/cli/test_arguments.py`, for `--tensorboard`.

**Cost.** None.
