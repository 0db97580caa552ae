# The old seats elected without a ledger that had gone on

**Found by** an independent test of this round's epochs.

**How it showed.** A job on a, b and d was killed, and went on from a's ledger alone, after `adopt`. The first command was then given again, on a first. b and d elected, and a's 12 steps were committed a second time. With seats that had never moved, 0.5.0 did that in one run of three.

**Cause.** b and d had not rebooted, so they were still a majority of voters. An election closed with the first majority, whatever a third ledger had shown.

**Fix.** Rule 13 of [the ledger](../../docs/ledger.md#rules): an election needs a log as long as any settled ledger that its members hear at a seat's address. If b and d have elected before a is launched, a exits 2 if its ledger is adopted.

**Test.** `test_voters_that_sat_a_start_out_do_not_outvote_the_ledger_that_went_on`, in `tests/simulation/test_launch_seeds.py`. Five of its eight runs failed before the fix. `test_an_adopted_ledger_does_not_follow_those_that_went_on_without_it` has the other order.

**Cost.** Voters that are launched without the longer ledger still cannot know of it.
