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
# All of each node's memory, which --exclusive alone does not give.
#SBATCH --mem=0
#SBATCH --time=24:00:00
# Checkpoint and stop three minutes before the time limit, then join the queue again.
#SBATCH --signal=B:USR1@180
#SBATCH --requeue
#SBATCH --open-mode=append
# A lost node is samestep's to handle. If it cannot go on, this script joins the queue again.
#SBATCH --no-kill

set -euo pipefail
job=$(realpath -m "$1")
shift
local_dir=${TMPDIR:-/tmp}/samestep-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}
# One element of an array has the array's own number, which would name all of them.
id=$SLURM_JOB_ID
[[ $id != "${SLURM_ARRAY_JOB_ID:-}" ]] || id+=_$SLURM_ARRAY_TASK_ID

mkdir -p "$job"
# Others may know a secret that is found in the folder. So it is $SAMESTEP_SECRET, or else is made
# from a key in your home. It is the same each time, since it seals the job's checkpoints.
(
    umask 077
    if [[ -z ${SAMESTEP_SECRET:-} ]]; then
        key=${XDG_STATE_HOME:-$HOME/.local/state}/samestep/slurm-key
        if [[ ! -e $key ]]; then
            mkdir -p "${key%/*}"
            head -c 32 /dev/urandom >"$key.$SLURM_JOB_ID"
            mv -n "$key.$SLURM_JOB_ID" "$key" || true
        fi
        SAMESTEP_SECRET=$(cat - "$key" <<<"$job" | sha256sum | cut -c -64)
    fi
    draft=$(mktemp "$job/secret.XXXXXX")
    echo "$SAMESTEP_SECRET" >"$draft"
    mv -fT "$draft" "$job/secret"
)

# The job's last halt, as JSON. It is in the shared folder before any task hears of it.
last_halt() {
    samestep status --dir "$job/checkpoints" --json 2>/dev/null | grep -o '"last_halt":{.*' || true
}
# The time limit, in seconds since 1970. With none, squeue gives a word such as NONE.
limit() {
    local end
    end=$(SLURM_TIME_FORMAT=standard squeue -h -j "$id" -o %e) || true
    if [[ $end == [0-9]* ]]; then date -d "$end" +%s; else echo $((1 << 60)); fi
}
# Whether srun is still there after so many seconds.
outlasts() {
    for _ in $(seq "$1"); do kill -0 "$tasks" 2>/dev/null && sleep 1 || return 1; done
}
# Whether the job lacks machines, or has lost nodes and does not answer. Slurm replaces none.
is_stranded() {
    local status nodes
    if status=$(timeout 15 samestep status --dir "$local_dir" --timeout 5 --json 2>/dev/null); then
        [[ $status == *'"shortage":"lacks_'* ]]
    else
        nodes=$(squeue -h -j "$id" -o %D) || true
        [[ $nodes =~ ^[0-9]+$ ]] && ((nodes < ${SLURM_JOB_NUM_NODES:-0}))
    fi
}
# Whether it has now lacked nodes three times at one step. Then other nodes are no remedy.
is_futile() {
    local steps
    steps=$(samestep status --dir "$job/checkpoints" --json 2>/dev/null | grep -o '"committed_steps":[0-9]*') || true
    mkdir -p "$job/stalls"
    for try in 1 2; do
        ! mkdir "$job/stalls/$id-${steps#*:}-$try" 2>/dev/null || return 1
    done
}

# Slurm warns this script alone. A job that has halted by then, as after `samestep stop`, stays so.
stop_for_a_requeue() {
    halt=$(last_halt)
    [[ ${halt:-$earlier} != "$earlier" ]] || wants_requeue=1
    scancel --signal=TERM "$id" || true
}

wants_requeue=0 earlier=$(last_halt)
trap stop_for_a_requeue USR1
srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none \
    samestep launch \
    --workers "${WORKERS:-8}" --spares "${SPARES:-0}" \
    --dir "$local_dir" \
    --checkpoint-dir "$job/checkpoints" \
    --secret-file "$job/secret" \
    "$@" &
tasks=$!

# srun may wait past the limit for a dead node. So in the last minute, it is enough that the job has
# halted.
rounds=0 stranded=0 # The latter counts minutes.
while outlasts 10; do
    if ((++rounds % 6 == 0 && !wants_requeue)); then
        if is_stranded; then ((++stranded)); else stranded=0; fi
    fi
    if ((stranded == 5)); then
        stop_for_a_requeue
        ! outlasts 120 || kill -KILL "$tasks" || true
        break
    fi
    if (($(limit) - $(date +%s) <= 60)) && halt=$(last_halt) && [[ ${halt:-$earlier} != "$earlier" ]]; then
        break
    fi
done

# srun gives the highest code of any task, even of one that a spare has replaced long ago. So that
# counts only if the job has not said how it ended.
trap '' USR1
code=0 halt=$(last_halt)
if [[ $halt != "$earlier" && $halt =~ \"code\":([0-9]+) ]]; then
    code=${BASH_REMATCH[1]}
elif ((stranded == 5)); then
    code=69
else
    wait "$tasks" || code=$?
fi

# A `samestep stop` that overlapped the warning is the user's wish.
if ((code == 75 && wants_requeue)) && [[ $halt == "$earlier" || $halt != *'"by_command":true'* ]]; then
    { ((stranded == 5)) && is_futile; } || scontrol requeue "$id"
elif ((code == 69)); then
    is_futile || scontrol requeue "$id"
fi
exit "$code"
