# A kill just after a shrink to two workers kept one rank's change

**Found by** an independent test of the fix for `07-lone-survivor-drift`.

**How it showed.** Rank 0 of three alone changed a state of 68 MB, which is compared every 64 steps. The job was resized to two machines,
and rank 1 was killed in the next step. The job exited 0 with the change in its model.

**Cause.** A view that one fault can leave with one worker was trusted to have compared or recorded that worker's steps.
Before its first commit it has done neither, so the survivor's state was copied.

**Fix.** `_is_uncompared` trusts such a view only if the view that ran the last step was of that kind too. Otherwise the job
replays from a checkpoint, which undoes the change or shows it. A comparison before every resize was weighed and not built,
since it would miss a shrink under `--min-machines`.

**Test.** `test_a_kill_in_the_first_step_after_a_shrink_to_two_workers_copies_no_change`, in `tests/simulation/test_survivor_stories.py`.

**Cost.** A fault in that one step costs as much as the loss of all workers.

**Since then.** `../matched-passes.md` has replaced this fix, which still copied a survivor that carried data. The test stands.
