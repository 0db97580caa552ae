# No seat moved while the program ran on after its last step

**Found by** an earlier test's lead, which a run then showed.

**How it showed.** During a long export, two hosts with seats were lost 18 s apart, with a time-out of 3 s. The job lost its majority, though two other hosts were free.

**Cause.** A leader moved no seat once the last step was committed.

**Fix.** Seats that are lost, or whose hosts have had notice, move until the run ends.

**Test.** `test_a_seat_is_handed_over_during_the_export`.

**Cost.** None without a fault.
