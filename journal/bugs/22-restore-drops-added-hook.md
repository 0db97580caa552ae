# A restore dropped a hook that training had added

**Found by.** An independent test of the bugs that the journal and the manual had listed.

**How it showed.** A pass added a forward hook that first acted 16 steps later. The only worker was
killed in between, and the job ended with the digest of a model that never had the hook.

**Cause.** No snapshot can hold a hook, and the search for carried data skipped torch's own fields.

**Fix.** The search samples the numbers of the hooks on modules, parameters, the state's other
tensors and optimizers, and torch's global ones. A change is named, as in `model.0.(hooks)`, and the
rule of `../carried-data.md` applies. Stopping in the pass that adds a hook was not built, since it
would stop a program whose hook only logs. Pruning's hooks are left out, as a restore makes them.

**Test.** `test_a_hook_that_outlives_its_pass_is_needed` in `tests/state/test_carried.py`, and the
test of hooks in `tests/interface/test_carried_data.py`.

**Cost.** A long job that adds a logging hook in its loop needs `--recover lossy` to resume. Hooks
that are set up before the loop cost nothing.
