# A spare that nobody could call took a live seat

**Found by** a reading of the code, which a run then showed.

**How it showed.** The fourth host's coordinator ports refused all calls, and the third had SIGTERM. Its seat moved to the fourth and stayed dead there, so the job had two ledgers.

**Cause.** The leader asked only that the spare calls. But it sends on connections of its own.

**Fix.** A spare says whom it hears, and gets no seat until that includes the leader. The leader passes it over after 15 s, as it does a silent one.

**Test.** `test_a_spare_gets_no_seat_until_it_hears_the_leader`.

**Cost.** A move begins a heartbeat or two later.
