# Objects that changed places were loaded by place

**Found by** an independent test of how the state is restored.

**How it showed.** A pass reversed a list of two schedules with different constants. After a resume
each had the other's counters, and the job exited 0 with another weight.

**Cause.** A restore loaded each `state_dict` into whichever object the new process had at that
place.

**Fix.** `state/objects.py` knows each object by its place at `join`. A snapshot says which lies
where, and a restore moves them before it loads. One that was made anew is played by the one that it
replaced, with its plain settings.

**Test.** `objects_change_places` in `tests/state/test_identities.py`, which restores a worker at
every step, and once more from that worker. It fails on d97963f.

**Cost.** See `../identities.md`.

**Other ways.** The first attempt held.
