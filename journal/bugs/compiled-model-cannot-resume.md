# A model under `torch.compile` could not resume after a second shape, and replayed at each kill

**How it showed.** With Inductor, a stop after an epoch's short last step could not resume: no worker had `torch._inductor.runtime.compile_tasks.HASH.nanj`. One kill sent the job back to its checkpoint.
Our tests gave torch a backend of their own, which writes no modules.

**Three causes.**

| Cause | Fix |
| --- | --- |
| Inductor writes its modules outside any library's folder, so they counted as the program's own | A file that is named as Inductor names them, by a hash in a folder of its second and third letters, is a library's |
| Each imports `cmath.nanj`, which is unequal to itself, and so looked changed in every pass. A script's own complex NaN did too | It is compared by its text, as a float is |
| Inductor raises the recursion limit to 2,000, but only when its cache misses. So some ranks carried that setting and others did not | `join` raises it first, in a program that has imported torch |

An independent test found that a job which 0.6.0 had stopped was still refused, since its checkpoint holds those modules' `nanj`. They are now left out when it is read.

**Options that lost, by argument.** Leaving out Inductor's cache folder would hide the script itself under `TORCHINDUCTOR_CACHE_DIR=.`. Leaving out every module whose name begins with a library's
would lose the data of a user's plug-in that is registered under such a name. Putting the limit back after each compile could fail a deep model that needs it later.

**Tests.** `tests/pytorch/test_inductor.py` runs Inductor itself through a kill and a resume, and `test_looking_disturbs_nothing` has the NaN. Both failed before the fix.
