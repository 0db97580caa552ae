#!/bin/sh
# Writes run.tar.xz, and prints how the longer job ends. Run it with d97963f's samestep on PATH.
set -e
here=$(cd "$(dirname "$0")" && pwd)
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
cd "$scratch"
cp "$here/blocks_job.py" .
samestep run --workers 2 --dir run blocks_job.py
echo "a secret that only tests use" >run/secret
tar -cJf "$here/run.tar.xz" run
samestep run --workers 2 --dir whole blocks_job.py --long
