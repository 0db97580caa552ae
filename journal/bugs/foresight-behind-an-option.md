# A change behind an option that is off costs replays (fixed)

**Found by** CI, in `test_a_stateless_job_replays_only_its_last_step` and `test_a_notice_costs_no_retry_and_a_falsified_record_is_noticed`.

**How it shows.** A loop has `if job.rank < args.keepers: totals.append(...)`, and the option is 0. Each rank counts as a keeper, so even a notice costs a replay. No result is wrong.

**Cause.** [Foresight](../foresight.md) settled a test only by the rank.

**Fix.** `foresight/options.py` also knows the attributes of an `argparse.Namespace` or a msgspec `Struct` that are `None`, `False` or 0 when the loop begins. It follows them into a function of one `return`.
It trusts none if the source assigns an attribute of that name, sets the variable in a pass, or names `setattr`, `vars` or `__dict__`. Such a program still pays the replays.

The options only strike out writes. In `branches.py` itself, a branch that is never taken makes its variables seem to vary by rank, which would mark more programs.
Taking those lines out of the tests' programs would have changed the workload of two fault tests.

**Limit.** A library that is handed the options and turns one on in a later pass is not seen. That belongs to [the known issue](donor-lacks-the-change.md#foresight).

**Tests.** Those two, and the last two of `tests/state/test_foresight.py`.
