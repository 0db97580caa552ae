# Only the coordinators' hosts knew of the shared folder

**Found by** an independent test of the ledger and the disks.

**How it showed.** A host moved up among the coordinators, and the job was resumed without
`--checkpoint-dir`. When that host led, the job stopped at step 30 with exit 75, and the folder had 20 steps.

**Cause.** The folder was noted in `run.json`, on coordinators' hosts alone. The ledger did not name it.

**Fix.** Each `View` names the folder, and a leader that was given none uses that one. It never creates it:
if the job's claim is not there, its saves fail and say so. `launch` asks the leader for the folder before
it starts an agent, and every host remembers it. A bare agent takes it from its view. A remembered folder that the ledger shows to have been
replaced gives way to the present one, if that is mounted. A URL's password is left out of the ledger.

**Test.** `test_a_host_that_was_never_given_the_folder_learns_it_from_the_ledger` and
`test_a_host_that_remembers_an_earlier_folder_uses_the_present_one`, in `tests/launcher/test_shared_folder.py`.

**Cost.** A ledger of an earlier release names the folder only after one run with a leader that knows it.
