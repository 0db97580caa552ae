# On a host that no longer ran a coordinator, `stop` said "stopped" while the job ran

**Found by** an independent test of the operator's tools.

**How it showed.** A job stopped at step 30 on `a,b,c`, and resumed on `new,a,b,c`. On c, `stop --dir` exited 0, and
`status` and `load_state` gave step 30 for ever after. `--hosts c` would have resumed from there.

**Cause.** c kept its ledger, and nothing in its folder said that the job had gone on without it.

**Fix.** Before its agent starts, a host that holds a ledger but runs no coordinator compares it with the leader's
status (`launcher/handover.py`), and notes the new coordinators in `run.json`. Readers then pass the ledger over, as on
a host that never had one, and the error names the coordinators. A start that has none of their hosts is refused. The
note goes when the host has a coordinator again, and a leader.

**Not chosen.** Noting it at the start: a mistaken `--hosts` would then hide a ledger that is current. Moving the ledger
aside: the host would come back with none, and count against the majority.

**Test.** `test_a_former_coordinators_host_does_not_speak_for_the_job`, in `tests/launcher/test_former_hosts.py`.

**Cost.** Such a host reads its ledger at each start. One that is dropped from `--hosts` altogether is told nothing.
