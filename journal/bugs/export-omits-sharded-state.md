# `export` with no `--key` leaves out all sharded state, and says nothing.

**Open.** An independent test of the operator's tools found it in 0.5.0. No fix has been tried.

Class: lesser. Takes: plain use. Promise: 86; docs/checkpoints.md: "Without `--key` it has every array". Repeats: 3 of 3.

Trigger: `samestep export RUN -o FILE` of a job with a `Sharded`.

Expected: the pieces' arrays, or a remark that they are left out.

Came: "wrote 1 arrays", exit 0. The file has only the weights.

Cause (read): `postmortem/export.py` uses `read_snapshot`, and never looks at `listing.pieces`.

Control: in the check, `load_sharded` finds both arrays in that checkpoint.

Its script is in [`checks.patch`](../unfinished/checks.patch). It has no expected failure in `tests/` yet.
