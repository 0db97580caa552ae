# A new home refuses a copy of a `state_dict` (open)

**Found by** an independent test of recent fixes, on real processes. 0.5.0 resumes.

**How it shows.** A pass has `best = copy.deepcopy(model.state_dict())`. A resume with another home and secret exits 2, though the manual allows tensors in plain containers. `{k: v.clone() for k, v in ...}` resumes. One secret, the same home or `--trust` avoids it.

**Cause.** torch's `OrderedDict` has the attribute `_metadata`, and `only_numbers.py` allows a container none.

**No fix was tried.** It was found just before the release, and a looser guard could let a stranger's data in. One idea is to allow that one, if it has only each layer's version.

**Test.** An expected failure in `tests/open/test_unsealed_data.py`.
