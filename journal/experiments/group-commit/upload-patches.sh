#!/bin/bash
# upload-patches.sh SLIPWAY MBIT PACKAGES: publishes edits of a gzipped index over a slow link. The first measures the link, the second
# keeps a copy, and the rest are patched. Run it in a network namespace of its own.
S=$1; dir=$(mktemp -d); cd "$dir" || exit; ip link set lo up mtu 1500
export SLIPWAY_REPO=$dir/conf/repo.toml SLIPWAY_KEY=$dir/conf/admin.key SLIPWAY_STATE=$dir/state SLIPWAY_MARK_DIR=$dir/marks
$S init conf --origin 127.0.0.1:7000 >/dev/null
$S origin --config conf/origin-0.toml --data o 2>o.log & origin=$!
trap 'kill $origin; wait; rm -rf "$dir"' EXIT
tc qdisc add dev lo root tbf rate "$2mbit" burst 64k latency 50ms
mkdir tree; TIMEFORMAT=%R
for i in 1 2 3 4; do sed "${i}00i Edit: $i" "$3" | gzip -n > tree/Packages.gz; time $S publish tree >/dev/null; done
