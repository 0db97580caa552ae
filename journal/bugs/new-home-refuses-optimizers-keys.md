# A new home refuses numbers under an optimizer's keys (open)

**Found by** an independent test of recent fixes, on real processes. 0.5.0 resumes. It came with [the fix of a stranger's keys](strangers-state-launders-text.md).

**How it shows.** A variable holds `{k: float(v.norm()) for k, v in optimizer.state[p].items()}`, and the next pass reads it. A resume with another home and secret exits 2. So does one with averages of parameters that the first pass made, or with a row that `state["log"] += [row]` put into the state. One secret, the same home or `--trust` avoids it.

**Cause.** Without a seal, a dict may have only the keys that the loop spells out, or that `state` has at `join`. An optimizer has no state then. `loop_places.py` also does not take `+=` for putting a value into the state.

**No fix was tried.** It was found just before the release, and a looser guard could let a stranger's data in. One idea is to allow torch's own few names.

**Test.** An expected failure in `tests/open/test_unsealed_data.py`.
