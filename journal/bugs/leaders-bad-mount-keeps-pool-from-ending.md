# A bad mount on the leader's host alone kept a pool from ending

**Found by** an independent test of pools.

**How it showed.** The share turned read-only on the machine that had the leader. Steps and checkpoints went on, but no history was saved and no checkpoint deleted. After the last step no machine exited.

**Cause.** A pool's leader tries the folder without limit, and had no next party to try.

**Fix.** A leader whose shared history has stood still for 30 s gives up the lead, unless the machines' checkpoints fail too. It then stands last for election for a while, so the
lead also reaches the third of three. Its patience doubles each time. See `protocol/leader/membership/abdication.py`.

**Tests.** `test_the_lead_goes_to_the_one_coordinator_that_can_write`, and `tests/protocol/test_abdication.py`.

**Cost.** A true outage of the store causes a few needless elections.
