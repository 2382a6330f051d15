#!/bin/bash
# versions.sh SLIPWAY VERSIONS-PROGRAM COUNT: what a burst of versions costs one origin node and a mirror. Run it in a network namespace of its own.
S=$1; dir=$(mktemp -d); cd "$dir" || exit; ip link set lo up
export SLIPWAY_REPO=$dir/conf/repo.toml SLIPWAY_KEY=$dir/conf/admin.key SLIPWAY_STATE=$dir/state SLIPWAY_MARK_DIR=$dir/marks
trap 'kill $origin $mirror; wait; rm -rf "$dir"' EXIT
start() { $S origin --config conf/origin-0.toml --data o 2>>o.log & origin=$!; }
one() { echo "$1" > "f$1"; tar c "f$1" | $S publish --tar - >/dev/null; }
$S init conf --origin 127.0.0.1:7000 >/dev/null; start; one 0
env -u SLIPWAY_KEY "$S" mirror --data m --listen 127.0.0.1:7100 2>m.log & mirror=$!
$2 "$3"; sleep 2
for pid in $origin $mirror; do grep -E 'VmHWM|VmRSS' /proc/$pid/status; ps -o cputime= $pid; done
curl -s --noproxy '*' 127.0.0.1:7100/status; du -sm o m
TIMEFORMAT=%R; for i in 1 2 3; do time one $i; done
kill -9 $origin; wait $origin; start; echo restart; time one 4
