# A small sum on hundreds of machines needed a frame that was refused

**Found by** reading the fix for [a large chunk](sound-chunk-called-damaged.md), and shown by working out every machine's plan.

**How it showed.** A zone's head sends one row for each subtree that its zone cannot add up. With 400 machines of 3 workers in alternating zones, a sum of
65,000 bfloat16 values needs a payload of 99 MiB, and with 512 machines 127 MiB. The receiver would close the link in every attempt. No job of that size was run.

**Cause.** A payload was limited to 64 MiB.

**Fix.** A payload may take 1 GiB, like a message. A sum that could need more runs on the data threads, whose chunks have no limit.

**Attempt that failed.** With no limit, a length of 4 GiB was waited for, and 10,000 machines could still pass the length's 32 bits.

**Tests.** `test_a_payload_may_hold_a_subtree_from_each_of_hundreds_of_machines` and `test_a_sum_whose_payload_may_outgrow_a_frame_runs_on_the_data_threads`.

**Cost.** On hundreds of machines, some small sums wake a data thread.
