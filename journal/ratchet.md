# A ratchet for carried data

**The problem.** Two rounds of fixes to carried data did not end its list of bugs, since most fixes guessed, and the guesses broke other programs.
The tests did not stop that. Whoever changes a rule also changes the tests that then fail, and an expected failure hides a program that goes from refused to wrong.

**The design.** `tests/ratchet/0.6.0.txt` has a verdict on each program that the tests run through `Program`, by a digest of its text.
A resume as another rank, size, job or text counts as another program. The verdict comes from what the runs did, and never from what the test asserts.

| Verdict in 0.6.0 | Programs | It may become |
| --- | --- | --- |
| Right: resumed, it saw what the unbroken run saw | 701 | Refused, only if `moves.py` lists it under a break |
| Unnamed: run unbroken, and nothing was named | 320 | Right. Refused, as above |
| Refused by name | 326 | Right, only if `moves.py` lists it as a gain |
| Differs, as a fork or a clock rightly does | 47 | Right. Refused, as above |
| Silently wrong, in an expected failure | 7 | Right or refused |
| Let through, in an expected failure | 5 | Anything but wrong |

Any pytest run fails a test whose program has another verdict, even an expected failure. With `--ratchet whole`, as in CI, it also fails if no test has run a recorded program. So an edit of a program counts as dropping it.
A test holds the record's digest.

**Options.**

- *Run each program again in fresh processes,* as a design review did. The tests of the corpus took 408 s on four busy cores, and this would have run their programs a second time.
- *Key by the test's name.* Not built: a mended bug's test moves to another folder, and an edit of its program would go unseen.
- *Let a refused program become right unlisted.* Not built: a lost effect of a call does not show in what a program sees, so that is how one is let through.

**Limits.** It holds on Python 3.11, where it was recorded. Of a program that the tests run both as a script and in a function, it has the function. Jobs of real processes have only their own tests.
