# An update through `.data` was refused if its rate began at 0

**Found by** an independent test of suspected bugs in the connectors.

**How it showed.** A loop over `backward` with `p.data -= rate * p.grad` and a warm-up exited 2 at step 0: its
gradients were "neither applied nor cleared".

**Cause.** Such a write changes neither the parameter's count of writes nor, at a rate of 0, its bits.

**Fix.** In the two steps that are checked, `Parameter.data` notes what it hands out and whether it is set. Each
tensor that it hands out counts its own writes, so a write is seen whatever it changes, and a mere read is not
taken for one.

**Test.** `test_a_warm_up_through_data_may_begin_at_a_rate_of_zero` and `test_reading_data_is_no_update`, in
`tests/pytorch/test_stops.py`.

**Cost.** None after the second step. A write of nothing through `.numpy()` is still not seen, and `zero_grad()` is
the way past that.

**What failed.** Two ways were rejected without a trial. Judging both steps together would pass a loop that updates
at every second step. A `TorchFunctionMode` would turn off torch's fast path for attention in those steps, and so
change bits.
