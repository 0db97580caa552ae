# A value that is read from the state after `join` is the restored one (fixed)

**Found by** an independent test of ordinary programs.

**How it shows.** `base_lr = optimizer.param_groups[0]["lr"]` stands between `join` and the loop. A resume reads the decayed rate, and ends in another model, with exit 0.

**Cause.** `join` returns with the restored state, and nothing compares one launch's variables with another's.

**Two ways that lost.** Both were reasoned about, and neither was built. Comparing samples between launches would stop `start = state["epoch"]`, which is
right only because it reads the restored value. The two programs do the same, and differ only in what they mean. Restoring when the loop begins would
give that second program a wrong answer instead.

**First fix: read the source.** `state/outside/after_join.py` follows the statements between `join` and the loop, into the program's own functions. What
they compute from the state is [saved as carried data](../saving-carried-data.md), though it never changes. `start = state["epoch"]` then gets its first
value too. That is right, because the counts that are added to it are restored as well: the whole program is as in the unbroken run.

**That was not enough.** It passed its own eleven forms. Of 20 more, 17 ended with other values and no error. One was the usual way to make a reference
model, `ref = Net(); ref.load_state_dict(model.state_dict())`. Another was `deepcopy(model).to(device)`, where the device came from the rank: leaving
alone whatever the rank touches was a wrong guess.

**Second fix: compare values.** `copies.py` needs no source. An array outside the state is a copy if it has the shape and 32 sampled elements of one in
the state, perhaps rounded to its own type, and did not have them at `join`. A model's other equal arrays go with it, since a norm's ones were the same
before. Copies from before `join`, and a teacher with other weights, are not saved. A copy of zeros into zeros shows nothing at step 0. It does show at
the resume, which is then refused by name. The reader of source also learned closures, factories, dataclasses, namespaces and partials. Now 19 of the 20
resume to the same values, and the one with zeros is refused.

Finding numbers in that way was reasoned about, and dropped. Python makes one object of equal constants, so `hours = 1.0` would be taken for a copy of a
rate of 1.0, and an edit of it would be undone in silence.

**A replaced worker** gets a live state, and so makes other first values. Their digest is part of its proof, which fails, and the job goes back to a checkpoint.

**Cost.** One more walk of the program at `join`: 115 to 154 ms with GPT-2's 164 modules. A reference model that is made after `join` is in each checkpoint.

**What is left.** A number or a transformed array whose way from the state the source does not show, as through `eval` or a library's object that
already holds the state. So is one that also comes from `job.first_step`, `job.restarted` or the clock, which is taken to be meant for its process.
`samestep check` exposes these if they act in its steps.

**Tests.** `FIRST_VALUES`, `COPIES` and the tests after them, in `tests/state/test_restored_data.py`, with a strict expected failure for code with no source.

## An independent attempt to refute that

**Verdict: more is left than is said above, and it can be mended, at a price.** Seven more forms with their source in plain view resume with other values: a branch on the state, a property,
a lambda, a function that sets a global, `setdefault`, `setattr` and a text. They are `UNFOLLOWED`, with expected failures.

Restoring the state when the loop begins, and not in `join`, was tried in that file's stand-in job, with no reader of source and no search for copies. All seven, the `eval` and the 17 of `FIRST_VALUES`
then resumed rightly. The objection to it above has lapsed, since counts are now restored too. But `join` is documented to return with the restored state, and a program
that evaluates or exports before its loop, or has no loop, would silently get the first weights. So it was not adopted then.

## The fix

That way was [adopted after all](../restoring-when-the-loop-begins.md), with a refusal for a program that has no loop. Both earlier fixes are deleted, and the
expected failures pass, as `ROUNDABOUT`. That entry says what is refused, and what is not seen, if workers build different first states.
