#!/bin/bash
# Times routine publishes to three origin nodes on loopback, and counts each process's CPU.
# Needs slipway-lab on the PATH. With STARVE=1, the first follower runs for a quarter of the time.
#   cpu.sh SLIPWAY_BINARY [COUNT]
set -e
slipway=$(realpath "$1") count=${2:-15} dir=$(mktemp -d) pids=
trap 'kill $starver $pids; kill -CONT $pids; wait; rm -rf "$dir"' EXIT
cd "$dir"
export SLIPWAY_MARK_DIR=$dir SLIPWAY_REPO=repo.toml SLIPWAY_KEY=admin.key SLIPWAY_STATE=state
"$slipway" init . --origin=127.0.0.1:174{1,2,3}0 >/dev/null 2>&1
for n in 0 1 2; do
  "$slipway" origin --config origin-$n.toml --data d$n 2>log$n &
  pids="$pids $!"
done
ticks() { for pid in $pids; do awk '{print $14 + $15}' /proc/$pid/stat; done; }
median() { sort -n | awk '{t[NR] = $1} END {printf "%d (%d)", 1000 * t[int((NR + 1) / 2)], 1000 * t[NR]}'; }

slipway-lab tree --files 5000 --serial serial | "$slipway" publish --tar - >/dev/null
if [ -n "$STARVE" ]; then
  victim=$("$slipway" status | awk '/^127/ {n++} /follower/ {print n; exit}')
  victim=$(echo $pids | cut -d' ' -f$victim)
  while kill -STOP $victim; do sleep 0.03; kill -CONT $victim; sleep 0.008; done &
  starver=$!
fi
TIMEFORMAT='%R %U %S'
for head in $(seq $((count + 2))); do
  if [ $head = 3 ]; then ticks >before; rm times; fi
  slipway-lab change routine --serial serial >change.tar
  sync change.tar
  sleep 0.3
  { time "$slipway" publish --tar change.tar --base $head --id $head >/dev/null 2>errors; } 2>>times
  sleep 0.3
done
echo "ms, median (worst): exited $(cut -d' ' -f1 times | median), publisher's CPU $(awk '{print $2 + $3}' times | median)," \
  "nodes' mean CPU" $(ticks | paste - before | awk -v n=$count '{print int(10 * ($1 - $2) / n)}' | sort -rn)
