# `verify` failed a sound job for the folder of a seat that had gone elsewhere

**Found by** two independent tests: after a pool's resume, and, as `empty-seat-folder-fails-verify`, on a first host that came back empty and got another seat.

**How it showed.** `copies failed: ... has no ledger`, and exit 1.

**Cause.** Every `coordinator-N` folder had to hold a ledger. But a pool's next set puts the old ledgers aside, and a launch makes the folder of a seat that it may never get.

**Fix.** A folder with no ledger is passed over if it is marked by a host that does not have that seat in `run.json`.

**Test.** `test_a_folder_with_no_ledger_fails_only_if_its_seat_is_here` in `tests/postmortem/test_verify.py`.

**Cost.** None.
