#!/bin/bash
# jobs.sh SLIPWAY JOBS-PROGRAM COUNT STAGE|- IDLE: runs jobs.go against NODES origin nodes (default 1), then lands the stage, and times a restart.
# Run it in a network namespace of its own.
S=$1; dir=$(mktemp -d); cd "$dir" || exit; ip link set lo up
export SLIPWAY_REPO=$dir/conf/repo.toml SLIPWAY_KEY=$dir/conf/admin.key SLIPWAY_STATE=$dir/state SLIPWAY_MARK_DIR=$dir/marks
nodes=$(seq 0 $((${NODES:-1} - 1))); TIMEFORMAT='%R s'
trap 'kill $pids; wait; rm -rf "$dir"' EXIT
start() { pids=; for i in $nodes; do $S origin --config "conf/origin-$i.toml" --data "o$i" 2>>"o$i.log" & pids+=" $!"; done; }
one() { echo "$1" > "f$1"; tar c "f$1" | $S publish --tar - >/dev/null; }
peak() { for pid in $pids; do grep VmHWM "/proc/$pid/status"; done; }
$S init conf $(for i in $nodes; do echo "--origin 127.0.0.1:70${i}0"; done) >/dev/null; start; one 0
$2 "$3" "$4" "$5" $pids || exit
du -sm o0/*; kill -9 $pids; wait 2>/dev/null; start; echo restart; time one 1; peak
[ "$4" = - ] || { echo landing; time $S publish --from-stage "$4"; peak; }
