# After a resume with another `--dir`, the printed fork keeps spoilt steps (open)

**Found by** an independent test of the core.

**How it shows.** A faulty machine spoils the steps from 22 on. After a stop, and a resume with another `--dir`, the job prints `fork --at 27`. With the same `--dir` it prints 22. The Slurm script gives a new `--dir` at each requeue.

**Cause.** A machine is known by its host and folder, so its earlier steps count as another's.

**No fix has been tried, and there is no test.**
