# The refusal of another user's folder printed `{option}`

**Found by** an independent test of the fix of `checkpoint-dir-owner-unchecked`.

**How it showed.** The message said "give {option} a folder of your own".

**Cause.** That line of the message was no f-string.

**Fix.** It is one.

**Test.** `test_another_user_can_read_a_running_job_and_does_not_take_it_for_ended`, in
`tests/cli/test_other_users.py`. Its new assertion was written with the fix.

**Cost.** None.
