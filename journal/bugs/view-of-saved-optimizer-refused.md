# A wrapper that only forwards to an optimizer in `state` stopped the job

**Found by** an independent test with accelerate and Lightning, which make such wrappers themselves.

**How it showed.** A run without faults exited 2 at step 1, once a scheduler had changed the rate.

**Cause.** The guard excuses arrays that the state holds too, by their addresses. The rate is a number, so it looked like the wrapper's own.

**Fix.** An object passes if it holds one that is saved, and its `state_dict` lists just what that one's does. One that adds a value is still refused.

**Test.** `test_the_guard_passes_a_wrapper_only_if_it_adds_nothing_to_what_is_saved`, in `tests/state/test_carried.py`.
