# Empty first hosts begin a second job beside the one whose seats have moved (open)

**Found by** an independent test of replaced coordinators.

**How it shows.** Six hosts have three spares and no shared folder. Hosts 1 to 3 are lost in turn, so their seats move to 4 to 6. The job is stopped. New hosts 1 to 3 are launched first, and begin at step 0.
Hosts 4 to 6 then resume the true job, and both run with no warning. Neither ledger is harmed, but both programs write their outputs.

| Otherwise | Outcome, in one run each |
| --- | --- |
| All six are launched together | One job, since the present coordinators call the first addresses |
| With a shared folder, after a stop or a kill | Hosts 1 to 3 take up the history. Hosts 4 to 6 are refused, and say why |

**Why it is open.** Nothing on the empty hosts tells of the job. Refusing hosts 4 to 6 would stop the true job in favour of the false one. Halting the false one would let a stranger to its ledger end a job.
Hosts 1 to 3 see just what they would in a new job whose spares are late. So they could be sure only if every such job waited for all its spares but one, or if no majority of seats could move without a shared folder.

**Test.** `test_one_command_does_not_run_two_jobs_after_all_seats_have_moved` is expected to fail.
