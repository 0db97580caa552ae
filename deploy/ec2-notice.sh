#!/bin/bash
# deploy/ec2-notice.sh METADATA_URL DIR &
#
# EC2 announces the end of a Spot Instance two minutes ahead, but sends no signal. Run this beside
# `samestep launch --dir DIR`, with the URL of the instance metadata service. It passes the notice on.
# It needs curl, and has not run on EC2.

set -uo pipefail
service=${1:?give the URL of the instance metadata service} dir=${2:?give the --dir of the launch}

ask() { curl --silent --fail --noproxy '*' --max-time 2 "$@"; }

# The answer is 404 until there is a notice, and then {"action": "terminate", "time": "...Z"}.
until
    token=$(ask -X PUT -H 'X-aws-ec2-metadata-token-ttl-seconds: 60' "$service/latest/api/token") &&
        notice=$(ask -H "X-aws-ec2-metadata-token: $token" "$service/latest/meta-data/spot/instance-action") &&
        [[ $notice =~ \"time\"\ *:\ *\"([^\"]+)\" ]] && end=$(date -d "${BASH_REMATCH[1]}" +%s)
do
    sleep 2
done
left=$((end - $(date +%s)))
exec samestep drain --dir "$dir" --within $((left > 0 ? left : 0))
