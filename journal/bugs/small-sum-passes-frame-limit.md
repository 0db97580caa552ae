# A small sum on hundreds of machines needed a frame that was refused

**Found by** reading the fix for [a large chunk](sound-chunk-called-damaged.md), and shown by working out every machine's plan.

**How it showed.** A zone's head sends one row for each subtree that its zone cannot add up. With 400 machines of 3 workers in alternating zones, a sum of
65,000 bfloat16 values needs a payload of 99 MiB, and with 512 machines 127 MiB. The receiver would close the link in every attempt. No job of that size was run.

**Cause.** A payload was limited to 64 MiB.

**Fix.** The limit is gone, so the 32 bits of the length allow 4 GiB. It guarded nothing, since a length bears a code that only a holder of the secret can make.

**Test.** `test_a_payload_may_hold_a_subtree_from_each_of_hundreds_of_machines`.

**Cost.** None.
