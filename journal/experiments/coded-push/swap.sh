#!/usr/bin/env bash
# swap.sh NAME WORK RESULTS SETUP PROGRAM: restart one host's servers with another program, on the same data.
# It goes beside ../real-machines/host.sh, which started them.
set -u
name=$1 work=$2/$4 results=$3/$4 setup=$4 program=$5
cd "$(dirname "$0")"
ulimit -n "$(ulimit -Hn)"
for file in "$work"/*.pid; do
  [ -e "$file" ] || continue
  pid=$(cat "$file")
  mapfile -d '' command <"/proc/$pid/cmdline"
  kill -KILL "$pid"
  while [ -e "/proc/$pid/cwd" ]; do sleep 0.1; done
  log=$(basename "$file" .pid)
  TMPDIR=$work/tmp SLIPWAY_REPO=$PWD/$setup/repo.toml "$PWD/$program" "${command[@]:1}" >>"$results/$log.log" 2>&1 </dev/null &
  echo $! >"$file"
done
