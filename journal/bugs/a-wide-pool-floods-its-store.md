# A wide pool flooded its store, and deposed a live leader

**Found by** a launch of `--pool 248-496` with its own coordinators, on 496 one-core machines within a few seconds. The store was SeaweedFS with one filer.
**The mend has not run on real machines.** Its figures come from threads and a local folder.

**How it showed.** The pool made no step in three minutes. Most machines said that the folder had taken 10 s or more, and the store's log had contention on `samestep.probe`.
After 40 s the job waited for 16 more machines. After 90 s two machines gave up on set 1, whose leader was alive, and one formed set 2. Later `status` said that the URL "holds no run".

The causes below were found by reading, and each has a test that failed. The logs do not show why those two gave up. Both had joined the set, which points to a late answer or a slow look.

| Cause | Fix |
| --- | --- |
| A waiting machine looked every 0.6 s, however many waited | The first look is spread, and the pause grows with the crowd, so that all together look about 50 times a second. A newcomer takes the crowd for the pool's least, and doubles that at each look up to its most, or 1,024. A pool of up to 32 keeps its pauses |
| Each look listed the whole folder, which has every machine's knock | It reads its own knock |
| Each look read the history for a halt | Only the first does, and one that may join or form a set |
| Each look at an unchanged set wrote the probe | One in each time-out does, and the one that gives the verdict. After a failure, each does |
| A machine whose first call was under way counted as stranded, and read the file of every other such machine | It must be so at two looks, and reads the files only if they are as many as the least |
| A newcomer judged the set by the folder alone | While the set's file is late, it spends its pauses asking the leader, and an answer starts the count again. So a dead set is replaced no later |
| A member dropped an answer that came after its next question, which a host with a seat asks within 2 s. It then stopped rewriting the set's file, too | Any answer of a leader is a sign of life, also one that came during a slow look |
| The first view waited for 2 s without an arrival, which may never come | A pool that has had its least for three time-outs and 2 s begins |
| A pool has no history until it begins | `status` says that it waits for the pool to form, and `stop` waits for its coordinators |
| Each question for the status wrote a byte to the pipe that wakes the leader's loop. A crowd filled it, and then signals were lost, with a `BlockingIOError` | A call from the loop's own thread writes none |

| 128 threads with `--pool 248-496` and a time-out of 4 s, whose knocks go unanswered for 6 s. One run each | Before | After |
| --- | --- | --- |
| Requests of each machine | 82 | 23 |
| Listings of the whole folder | 1,009 | 0 |

**Options weighed on paper.** Pauses by the pool's most alone would make a lone newcomer to `--pool 2-1000` wait 20 s for each look.
An answer that spares a set for ever would keep a pool with hosts that have lost the folder. So answers count for 30 time-outs of quick looks, and only if the set has the folder at the same path.

**Tests.** `tests/launcher/test_wide_pool_start.py`, and `test_a_pool_that_has_its_least_begins_though_machines_keep_coming` in `tests/protocol/test_roster.py`.

**Cost, and what is left.**

- A newcomer to a pool whose least is 248 pauses 5 s and then 10 s, even if it comes alone. Any that waits long in a pool whose most is 1,000 looks every 20 s.
- A machine on a copy of the folder at the same path, which reaches the original's leader, begins its own pool only after over five minutes.
- The set's file repeats each open knock in 19 bytes, and every waiting machine reads it. As many stranded machines as the least still read each other's files. Both grow as the square.
- The full pipe suggests that the leader had hundreds of questions in one turn of its loop. Whether one core can lead 496 machines is still open.
