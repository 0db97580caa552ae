# A lone survivor's drift was copied

**Found by.** An independent test of the bugs that the journal and the manual had listed.

**How it showed.** With 32 MiB of state, rank 0 of two changed it alone at step 5, and rank 1 was
killed in step 8. The job exited 0 with that change on both ranks.

**Cause.** Any live state was copied. A large state is compared only every few steps, and no state's
last pass has been compared, since a rank reports it with its vote on the next step.

**Fix.** Where one fault can leave one worker, new workers get the last state that was compared. They
replay the steps since, while a recording contributes for the survivor, and are then compared with it.
If several faults leave one worker whose last pass nobody has compared, the job replays from a checkpoint.
States are also compared before a resize to one machine, and before the only other machine is swapped. `../lone-survivor.md` has the design, and the attempts that fell short.

**Test.** `test_a_change_in_the_pass_in_which_the_other_rank_dies_is_not_copied` and `test_drift_is_not_lost_by_a_copy`, in
`tests/interface/test_proofs.py`, `tests/simulation/test_survivor_stories.py`, and the simulator's `pairs` scenario.
The outside check no longer excuses a drift in a job of two workers without `balance`.

**Cost.** Such a job copies its state whenever it compares it, and holds up to two copies more. A new worker runs
the last pass again, or up to 64 if the state is large and the sums are small. Several faults that leave one worker cost as much as the loss of all.

**What is left.** Under `balance` a survivor goes on alone, and its state is the job's. A change is also kept if the last pass kills the
other ranks a second time, or if the job shrinks to one worker or stops without the other machine. After several faults it is kept if the survivor carries
data without which the job would halt, or if the job has been restored since that step's commit. So it is if one fault's spare has another size and changes the ranks.
The expected failures are in `tests/open/test_survivors.py` and `test_remainders.py`. The case of carried data was only reasoned about, and has none.
