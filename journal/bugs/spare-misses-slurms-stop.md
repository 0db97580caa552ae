# A spare's host could miss a stop, and outlast Slurm's time limit

**Found by** an independent test of the operator's tools.

**How it showed.** With SIGTERM to every process, the spare's host stayed for 600 s in 1 stop of 41, so nothing was requeued.

**Cause.** A spare leaves at once with 75. Its launcher restarted it and forgot that, and the coordinators were gone before
the launcher or the new agent had asked again.

**Fix.** [The leader tells every launcher](watch-misses-the-end.md) of the halt. And a launcher that is stopping, whose agent
has once left with 75, exits 75 when no leader answers.

**Not chosen.** Not restarting that agent. A leader that hears no agent ignores a stop, so a signal during the start would hang.

**Test.** The two tests of a spare in `tests/launcher/test_ends.py`.

**Cost.** None.
