# Under `--audit 1`, a cover can leave a slot unaudited (open)

**Found by** the simulator at 33fa9d26: seeds 130 and 147 of `audits`. It is new since [dealings](../dealing-again.md).

**How it shows.** A job with `balance` and `--audit 1` covers for a machine within a step. A worker is then dealt a slot that it was to repeat, and the step is committed with no second machine's opinion of that slot.
Faulty hardware could so go unnoticed there. Steps in doubt have such audits too, and were not looked at.

**Cause.** A run keeps its duty through a new dealing, and the leader doubts only a slot that two machines have tried.

**Not yet fixed.** [Two lines](../experiments/audited_cover.patch) end the view for a cover in a step that is audited whole, as 0.6.0 did. With them seeds 0 to 149 pass, and nothing else was run.
They were written after the source was frozen. The leader should also refuse to commit such a step while a slot lacks a second opinion.

**Test.** `test_every_promise_holds[audits-0]`, which is unchanged and **fails**.
