# A count that is never cleared can still be slot 0's (open)

**Found by** an independent test of [the stop](expert-counts-from-one-slot.md).

**How it shows.** A codebook adds each code's hits to a buffer, and the pass moves a bias by them. If it reads them through `named_buffers()`, or through a variable from
before the loop, the job exits 0 with slot 0's counts. So does one that halves them in each pass.

**Cause.** The check sees only a buffer that is cleared, or is fetched by name.

**Mended for eval mode.** A read by name there was let through too, since a layer's own `decode` or `normalize` makes one. It is now refused if the buffer counts, and no method of a layer is running.

**The rest stays.** Such a read calls no code of ours. These rules were weighed, and none was built.

| Rule | Trouble |
| --- | --- |
| Refuse any read of a count, by any reference | An averaged copy reads every buffer through `named_buffers()` too |
| Refuse any count that other slots change | A queue's pointer and a layer's call counter are counts that no pass uses |
| Follow the count's values until they reach the model, by a tensor subclass or a dispatch mode | A subclass would spread to what the program saves or carries. Either can change what the compiler runs, and so the bits |
| Allow a read by name of what is no count, to spare a log line | A sum of probabilities, or a maximum, looks like a running average |

So the check also still stops a pass that logs a codebook's perplexity or a queue's pointer, or that copies buffers with `get_buffer`. `state_dict()` serves those.

**Tests.** `test_a_tally_of_one_slot_is_named`, and an expected failure in `tests/open/test_one_slots_counts.py`.
