# `stop` on a host that sat out a resume exited 0 while the job ran on

**Found by** an independent test of the operator's tools.

**How it showed.** Two of three hosts were launched again. On the third, `samestep stop --dir` printed
`interrupted`, and exited 0.

**Cause.** That host's note said that its job had ended, so nobody was asked. The shared folder was held, but by
the coordinators that the note names, which passed for those of a run that is just leaving.

**Fix.** If the folder is a launched host's and is not in use, `stop` waits for the shared folder to be given up.
If it is not, `stop` exits 2 and names the coordinators. It cannot ask them itself, since the note no longer says
where the secret is.

**Test.** `test_stop_on_a_host_that_sits_out_a_resume_does_not_say_that_the_job_has_stopped`, in
`tests/launcher/test_shared_folder.py`.

**Cost.** Such a `stop` may wait 10 s. It also exits 2 on the lease of a resume that was killed. Without a shared
folder that host cannot know, as in `stopped-host-cannot-know`.
