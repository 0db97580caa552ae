# A host that returned after a stop elected alone, over a listed host's newer ledger

**Found by** an independent test of the ledger and the disks.

**How it showed.** A job with no shared folder stopped at step 20 on A and B, went on to step 100 on B alone, and was resumed on A and B, with B a few
seconds late. It went on from step 20, and B's ledger was often overwritten.

**Cause.** A had two of the three ledgers, and had not rebooted, so their rollback guards made them voters. The guards assume that no job goes on without a
majority of its ledgers. After a stop it may, and an absent host's guards are not removed.

**Fix.** `launch` removes the guards of a ledger that ends in a halt, unless a shared folder has the history. All coordinators then take part, and the longest log is adopted.

**Not chosen.** Having an election wait for a longer log in reach, or a follower refuse to cut settled entries. Neither helps while B is late. The second is still
worth having for coordinators that are started by hand, and has not been tried.

**Test.** `test_a_host_that_was_away_after_a_stop_does_not_elect_alone`, in `tests/launcher/test_former_hosts.py`.

**Cost.** Without a shared folder, a resume after a stop needs every coordinator's host, as after a reboot. A dead one must be dropped from `--hosts`. The launcher reads the ledger once more.
