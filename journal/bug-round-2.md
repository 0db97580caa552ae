# The second bug round

## Where it stands

**No fix is on main yet.** The source is that of 0.5.0, so all 178 known cases are open, as are six new ones.
Fixes for several causes are written. None has passed the whole CI or had an independent test, so they wait in
[`unfinished/`](unfinished), as patches for `git am -3`. Apply `base.patch` first. `trainer`, `seats`, `carried` and `vouch` merged with no conflict, and `ci.txt` has what CI had said of that merge when it was last read.
Delete each when it lands.

| Patch | Holds | Last known state |
| --- | --- | --- |
| `base` | The protocol's next number, and a `train` that reads its clip at each step | The others build on it |
| `seats` | Sets ordered by an epoch and chosen from the ledgers, launches in the simulator, and a pool's own set and halt | Results not recorded |
| `carried` | The whole restore, and the grid | All 240 programs of the grid were right or named early. Three tests on real processes failed, and were being mended |
| `vouch` | Only whole checkpoints are restored. It aims at about 18 cases | Results not recorded |
| `folder` | One handle for the shared folder. It aims at six cases, two of them lost | Results not recorded |
| `trainer` | All that a trainer has is kept, or refused by name | Results not recorded |

A `model` or `records` patch, if there is one, is a bare beginning. A `.txt` beside a patch is a later report on it, and has not been checked.

**Not begun:** counting copies before a deletion, a pool's two lost exports, and the security holes, but for what `carried` does about the interpreter's memory.
The open cases have no expected failures in `tests/` yet. No cost was measured.

## Independent tests of 0.5.0

| Part | Result |
| --- | --- |
| Core | No find, in only seven runs of a minute, with five coordinators started by hand. The record was checked against promises 1, 2, 5, 15, 51 and 52, and 17 more in part. That is not every promise, and it would miss a lost commit that is computed again |
| Clients | [prepare-dies-on-jagged-tensor](bugs/prepare-dies-on-jagged-tensor.md). Three JAX programs, 41 other kinds of prepared value and 28 variants of text files held |
| Operator's tools | Lost: [pool-with-new-folder-begins-afresh](bugs/pool-with-new-folder-begins-afresh.md), [pool-on-copied-folder-takes-original](bugs/pool-on-copied-folder-takes-original.md). Wrong: [diff-and-replay-blind-to-pieces](bugs/diff-and-replay-blind-to-pieces.md). Lesser: [stop-after-resume-leaves-pool-open](bugs/stop-after-resume-leaves-pool-open.md), [export-omits-sharded-state](bugs/export-omits-sharded-state.md) |

`unfinished/checks.patch` has their scripts, and the core's checker.

Leads, with no case:

- `prepare=` drops `channels_last` and Fortran layouts, `requires_grad`, and sharing between the arrays that it returns.
- `torch/inventory.py` skips containers of over 1,000 items in `state` (only read).
- `--until` below a fork's origin exits 1 and advises a new fork, though nothing is lost.
- `status` put "step 0" before a fault of step 10.

Still untested: `adopt`, damaged data links, groups, `evaluate`, the template, mixtures and phases, and outages of the store.

## The first run on a GPU

With an H200, torch 2.11.0 and Python 3.12, `pytest -m '' tests/device -n 8` passed 94 of 96 tests of 0.5.0, and none failed.
A limit of 330 s ended `cuda-backward` and `stand-in-map_reduce` of `test_neither_the_world_size_nor_a_fault_changes_the_model`, so allow 600.
It needed wheels of backports.zstd, msgspec, pynacl, cffi, pycparser and setuptools, and `--no-build-isolation`. No machine was free for a second run.

## A plan for the security holes, from reading alone

- `run` makes a new `RUN/secret` at every start. The Slurm script keeps its secret in the home, and writes over the folder's.
- A remembered `--checkpoint-dir` outside the run's folder is used only if the home notes that this user gave it, or with `--trust`.
- Files with carried data get mode 600, since a token in a dict cannot be told from another text.
- The rule for unsealed data waits for `carried`, which adds kinds of change. Of those, a `lambda` and a frame's operand can choose code, and must be refused.
