# A best score that went to `self.tb_writer` refused a resume

**Found by** an independent test of the Trainer. 0.5.0 resumed such a job.

**How it showed.** A subclass of TensorBoard's logger called `self.tb_writer.add_scalar` behind its best loss. A long job's resume exited 2 for that call's effect.

**Cause.** The base class makes the writer later, and only on rank 0. So nothing showed whose method it was.

**Fix.** TensorBoard's `add_scalar` and its kin are output on an object of unknown origin, as they already were on an unknown library's.

**Cost.** Another library's method of such a name is trusted too.

**Test.** The case "a writer that a base class makes later" of `tests/state/test_guarded_output.py`, which failed before. The script that showed it passes.
