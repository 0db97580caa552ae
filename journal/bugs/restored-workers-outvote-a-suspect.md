# Workers that had just been restored got a sound machine kept out

**Found by** the simulator, at seed 165 of `survivors`, once a new message had changed its draws.

**How it showed.** A machine had one wrong state. In the review, all workers but one of its own were killed. The program's update lacked data in every restored worker, so those outvoted the one that was right, and its machine was turned away as faulty.

**Cause.** For a machine that was a suspect already, the leader waived its doubt that no sound worker had started together with the odd one.

**Fix.** It does so only if one of the others has had its state since before the steps in doubt. Otherwise the job exits 4, and keeps nobody out.

**Test.** `test_every_promise_holds[survivors-150]`, which fails without the fix for as long as that seed's draws stay the same.

**Cost.** A faulty machine that errs again in just that situation stops the job.
