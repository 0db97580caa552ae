# A quick resume waited for the machines of the old options

**Found by** `test_resizes_consume_each_record_once_and_replay_on_fewer_machines`, in one of three runs of CI.

**How it showed.** Five agents were killed, and one was started with `--machines 1`. It waited for "4 more of 5 machines", with no limit.

**Cause.** The ledger shows a view of the new agent and four dead ones. Those had outlived the first victim for long enough to answer the roll call, and
their time-out had not passed. The new agent was thus a member, and the ledger's options hold while any member lives. 0.4.0 has the same rule.

**Fix.** A member that asks for other options holds the ledger's in force only once it has seen the job pass a step.

**Test.** `test_a_resume_keeps_its_options_though_it_was_seated_beside_members_that_had_just_died`, which failed before the fix.
