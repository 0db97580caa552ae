# Nobody checked a follower's share of the parameters for NaN

**Found by** an independent test of suspected bugs in the interface and the connectors.

**How it showed.** Under `balance`, with one of two machines late, an update left NaN at step 30 and the job committed 91 to 95 steps before it stopped.

**Cause.** Each rank read only its own share of the parameters, and the next commit was taken to show that all shares were sound. A follower has no vote, and a
rank that is killed in its pass checks nothing.

**Fix.** The shares are deleted. Every rank reads every trained parameter after each pass, so any vote vouches for all of them.

**Test.** `tests/pytorch/test_nan_and_followers.py`.

**Cost.** Each rank sums all the trained parameters once a step, where it summed one part in as many as there are ranks. The time was not measured.
