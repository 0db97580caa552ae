# A scheduler made `optimizer.step()` count as a lost effect

**Found by** an independent test with ordinary training scripts.

**How it showed.** A loop kept a list of losses, and skipped the update at a spike. After a minute the job could not resume, for "the effect of `optimizer.step()` behind `losses`". With no scheduler it could.

**Cause.** A library's method counts as seen if the search sees its object. But a scheduler puts a wrapper of `step` into the optimizer's own attributes, and that counted as a function of `torch.optim`.

**Fix.** An attribute that wraps the method of its object's type is that method. Listing `torch.optim` as harmless would have mended only this one wrapper, and also for an optimizer that the search does not see.

**Test.** `test_an_optimizer_that_a_scheduler_has_wrapped_may_step_behind_carried_data`, in `tests/state/test_misread_source.py`.
