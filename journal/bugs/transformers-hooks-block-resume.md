# The hooks that transformers adds by itself blocked a resume

**Found by.** An independent test of the fix for `22-restore-drops-added-hook`, and by that fix's own
search for false names.

**How it showed.** A stock model that was called with `output_hidden_states=True` had its layers'
hooks named as carried, so a job of over a minute was refused at a resume. No release had this.

**Cause.** The library adds those hooks in the first such call, after the loop has begun.

**Fix.** Hooks from `transformers.utils` are left out, since a new worker gets them in the same way.
Another library that does so is still named: nothing shows whether a hook would come back.

**Test.** `test_the_hooks_that_transformers_adds_on_demand_are_not_named` in
`tests/state/test_carried.py`.

**Cost.** None.
