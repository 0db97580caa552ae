# Gradients went uncoded in step 0, and in every step of a small sharded model

**How it showed.** On the stand-in, step 0 sent 5.27 vectors where later steps sent 4.51. And in a sharded job of 6 million parameters on a capped loopback device, a new coder changed nothing.

**Causes.** The coder began off, and came on only when a step's traffic had been measured.
And only the data threads code, or measure. A reduction of under 512 KiB ran on the event loop, and so did every piece of a model of up to 16 million bfloat16 parameters.
Our first guess was that the measurement was wrong. A trace showed that it was never made.

**Fix.** A link to another host counts as slow until it is measured. A piece of 32 KiB or more goes to the data threads, which every full piece is.

| Four machines, 6 million parameters, one run each on a busy host | On the loop | On the data threads |
| --- | --- | --- |
| At 600 Mbit/s in all: MB a step; its median seconds | 65; 1.26 | 54; 1.00 |
| With no cap | 65; 0.89 | 62; 0.91 |

**A third cause, found by reading.** The rate is all bytes over the time of the busiest connection. That is right if all are busy at once, but gradients go to one owner after another.
So where slots are long, a link seemed up to as many times faster as it has peers. New weights go to all at once, so their phase is now measured apart, and the slower phase counts.
On eight machines with links of 150 MB/s and slots of 12 s, the gradients' phase gave 203 to 388 MB/s, and that of the weights 89 to 131.

Reductions that begin before the first connection has answered still go uncoded.

**Tests.** `test_a_link_to_another_host_counts_as_slow_until_it_is_measured`, `test_gradients_that_take_turns_do_not_hide_that_new_weights_fill_the_link` and `test_a_small_models_pieces_go_through_the_coder`, in `tests/faults/test_data_path.py`.
