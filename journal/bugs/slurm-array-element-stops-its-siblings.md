# At its time limit, one element of a job array stopped and requeued all

**Found by** an independent [reading of Slurm's documents](../reading-against-documents.md).

**How it showed.** With stand-ins for Slurm's commands, element 2 of array 36 gave `36` to `scancel`.

**Cause.** One element's `SLURM_JOB_ID` is the array's own number.

**Fix.** That element names itself `36_2`. Under Slurm 22.05, such an element was then warned and requeued, and its sibling trained on.

**Test.** `test_an_arrays_element_names_only_itself`.

**Cost.** None.
