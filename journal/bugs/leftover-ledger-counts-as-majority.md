# A ledger that is left from an earlier launch counts towards the majority (open)

**Found by** an independent test of the fix of `unlisted-ledgers-are-forgotten.md`. The check by names that it replaced refused both cases.

**How it shows.** The job has no shared folder. Host A once ran two coordinators, now runs one, and keeps the other's folder. A dies, the rest commit on to step 103,
and are killed. Launched with A's ledger alone, which should exit 2, the job resumes from about step 32 with no word. It was shown in two ways:

- Hosts A and B came back with each other's addresses, under the same `--hosts`.
- 0.3.0 ran on A and B, and then on A, B and C. This version was launched on A, D and E.

**Cause.** `heritages`, in `launcher/handover.py`, counts every ledger on the host that has the same mark and no more entries. The mark is only the list of addresses,
and a ledger of 0.3.0 has none. So the leftover passes for one of the job's last ledgers.

**Not fixed.** No fix has been tried. The mark could hold something that is unique to the launch, and unmarked ledgers could count only at the places that the last list gave this host.

**Test.** An expected failure in `tests/open/test_silent_results.py`, for the first way.
