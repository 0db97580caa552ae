# `status` on a shared folder shows the old halt during a resume (open)

**Found by** an independent test of the operator's tools.

**How it shows.** From the start of a resume until its first new commit, `status` on the shared folder says `stopped`. `stop` there exits 2, as it should.

**Cause.** Nothing is written to the folder for a run that has taken the job no further, so that a refused resume changes nothing there.

**Not fixed.** Two ways were reasoned about, and neither was built. The folder's lock shows that coordinators are up, but they also are just after a stop, and for good if they were started
by hand, so `stopped` would turn into `interrupted` where it is true. Writing the resume's first view would bring back what the rule above prevents.

**Test.** An expected failure in `tests/open/test_remainders.py`.
