# Under `--audit 1`, a cover left a slot unaudited

**Found by** the simulator at 33fa9d26: seeds 130 and 147 of `audits`. It is new since [dealings](../dealing-again.md).

**How it shows.** A job with `balance` and `--audit 1` covers for a machine within a step. A worker is then dealt a slot that it was to repeat, and the step is committed with no second machine's opinion of that slot.
Faulty hardware could so go unnoticed there.

**Cause.** A run keeps its duty through a new dealing, and the leader doubts only a slot that two machines have tried.

**Fix.** A cover in a step that is audited whole ends the view, as in 0.6.0. Such a view voids the attempt, so every run begins again with its duty. That holds for steps in doubt too.
The leader asserts before the commit that no holder has stood in for its own auditor.

**Not chosen.** A doubt for every slot with one opinion. A job whose other machine only follows has such slots rightly, and a second doubt would halt it.

**Test.** `test_every_promise_holds[audits-0]`, which failed and is unchanged.
