# The Slurm script trusts the secret in a stranger's folder

**Open.** It was found by reading, as [the seals](../trusting-a-folder.md) were built.

**How it shows.** Someone else's job carries a function outside `state`. A user submits that folder to `deploy/slurm.sh`, with a script of their own that never sets that function. It is restored and called, with no `--trust`.

**Cause.** A seal counts if it was made with the secret that the user gives. The script gives `JOB_FOLDER/secret`, whoever has made it.

**What would not mend it.** A check of the file's owner, since a copied folder belongs to whoever copied it. The secret would have to lie outside the job's folder, where all nodes can read it.

**Test.** `test_the_slurm_script_calls_nothing_from_a_strangers_folder`, in `tests/open/test_unsealed_data.py`, with stand-ins for Slurm's commands.

## Mended in 0.6.0

The script never reads the folder's secret. It writes `SAMESTEP_SECRET` there, or a digest of the folder's path and a key in the home. A new random one at each submission would lock a running job's clients out after a second `sbatch`.
The test is `test_the_slurm_script_calls_nothing_from_a_strangers_folder` in `tests/launcher/test_private_files.py`.
The cost: where nodes share no home that they can write to, the user must export `SAMESTEP_SECRET`.
