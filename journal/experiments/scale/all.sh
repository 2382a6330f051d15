#!/bin/bash
# all.sh SLIPWAY JOBS-PROGRAM: runs the other experiments side by side, on 32 cores.
here=$(dirname "$(realpath "$0")"); out=$(mktemp -d)
run() { taskset -c "$1" timeout 100 unshare -n "$here/$2" "${@:3}" > "$out/$1" 2>&1 & }
run 0-7 jobs.sh "$1" "$2" 12000 big 0s
run 8-15 upkeep.sh "$1" 800 1250000
run 16-23 upkeep.sh "$1" 200000 1000
wait
grep -h '^0 \|^12000' "$out/0-7"; echo "1 GB of large files"; grep -h ' ms,' "$out/8-15"; echo "200,000 files of 1 kB"; grep -h ' ms,' "$out/16-23"
rm -r "$out"
