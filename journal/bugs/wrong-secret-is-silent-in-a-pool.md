# A pool's new machine with a wrong secret printed nothing

**Found by** following [a lead on seats](../leads-on-seats.md).

**How it showed.** The machine waited for 40 s or more with an empty log.

**Cause.** A launcher says why no leader answers in its lines of progress, and a pool's machines print none.

**Fix.** They print that reason until they have joined: after 5 s, and then every 10 s.

**Test.** `test_a_new_machine_with_a_wrong_secret_says_so`.

**Cost.** A machine that starts before its coordinators prints such lines too.
