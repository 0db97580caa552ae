#!/bin/bash
# Usage: check.sh LEDGER_CPP. Patches a copy of the ledger's model checker with rules 10 and 11, and
# runs it. Each line says which outcome is wanted: 0 is sound, and 1 a counterexample.
set -u
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
patch -s -o "$work/seats.cpp" "$1" "$(dirname "$0")/seats.patch" || exit 2
failed=0
while read -r wanted seats processes elections entries options; do
    binary=$work/$seats-$processes-$elections-$entries
    [ -x "$binary" ] || g++ -O2 -fopenmp -DS="$seats" -DN="$processes" -DE="$elections" \
        -DM="$entries" "$work/seats.cpp" -o "$binary"
    echo "== $seats seats, $processes processes, $elections elections, $entries entries: $options"
    # shellcheck disable=SC2086
    "$binary" tied $options
    [ $? = "$wanted" ] || { echo UNEXPECTED; failed=1; }
done <<'RUNS'
1 3 4 2 2 trace break=newcomer_votes
1 3 4 2 2 trace plan=rivals break=switch_early
1 3 4 2 2 trace plan=rivals break=drop_change
1 3 4 2 2 trace generous plain
1 3 4 3 1 trace break=any_set
1 3 4 2 2 trace anydisk break=too_many_bad
1 3 4 6 2 plain plan=back break=returner_votes walks=40000
1 3 4 6 2 plain plan=back anydisk break=mark_any_set walks=40000
1 3 4 6 2 anydisk generous walks=40000
0 3 4 6 2 plain break=append_behind walks=40000
0 3 5 6 2 anydisk plan=chain walks=40000
0 3 4 6 2 anydisk plan=back walks=40000
0 3 4 6 2 anydisk plan=swap walks=40000
0 3 4 6 2 anydisk plan=rivals walks=40000
0 5 7 6 2 anydisk plan=chain walks=20000
0 3 4 2 2 generous
0 3 4 2 2 anydisk
0 3 4 2 2 anydisk plan=back
0 3 4 2 2 anydisk plan=swap
0 3 4 2 2 anydisk plan=rivals
0 3 5 2 2 anydisk plan=chain
RUNS
exit $failed
