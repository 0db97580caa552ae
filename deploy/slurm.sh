#!/bin/bash
# sbatch deploy/slurm.sh JOB_FOLDER train.py ARGS...
#
# JOB_FOLDER is shared by all nodes. It gets the secret, the checkpoints and the history, so
# submitting the same line again continues the job, on whichever nodes Slurm picks.
#
#SBATCH --job-name=samestep
#SBATCH --nodes=8
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --time=24:00:00
# Checkpoint and stop three minutes before the time limit, then join the queue again.
#SBATCH --signal=TERM@180
#SBATCH --requeue
#SBATCH --open-mode=append
# A lost node is samestep's to handle.
#SBATCH --no-kill

set -euo pipefail
job=$(realpath -m "$1")
shift

mkdir -p "$job"
[[ -e $job/secret ]] || (umask 077 && head -c 32 /dev/urandom | base64 >"$job/secret")

code=0
srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none \
    samestep launch \
    --workers "${WORKERS:-8}" --spares "${SPARES:-0}" \
    --dir "${TMPDIR:-/tmp}/samestep-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}" \
    --checkpoint-dir "$job/checkpoints" \
    --secret-file "$job/secret" \
    "$@" || code=$?

# After `samestep stop` the job stays stopped. Only the time limit's signal sends it back.
if ((code == 75)); then
    # With no time limit, the end is a word such as NONE.
    end=$(SLURM_TIME_FORMAT=standard squeue -h -j "$SLURM_JOB_ID" -o %e)
    if [[ $end == [0-9]* ]] && (($(date -d "$end" +%s) - $(date +%s) <= 240)); then
        scontrol requeue "$SLURM_JOB_ID"
    fi
fi
exit $code
