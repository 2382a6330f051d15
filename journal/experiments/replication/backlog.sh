#!/bin/bash
# Times one-file publishes beside a large one that leaves the followers much to fetch when its
# upload ends. The nodes' uplinks are shaped, and the publisher's is not. Needs root.
#   backlog.sh SLIPWAY_BINARY SCRATCH_DIR [RATE]
set -e
slipway=$(realpath "$1") dir=$(mktemp -d -p "$2") rate=${3:-1gbit} ns=pp$$ pids=
trap 'kill $pids; wait; for n in hub 1 2 3 4; do ip netns del $ns-$n; done; rm -rf "$dir"' EXIT
cd "$dir"
export SLIPWAY_MARK_DIR=$dir SLIPWAY_REPO=repo.toml SLIPWAY_KEY=admin.key SLIPWAY_STATE=state TIMEFORMAT=%R
ip netns add $ns-hub
ip -n $ns-hub link add br0 up type bridge
for i in 1 2 3 4; do
  ip netns add $ns-$i
  ip -n $ns-hub link add p$i up master br0 type veth peer eth0 netns $ns-$i
  ip -n $ns-$i addr add 10.9.0.$i/24 dev eth0
  ip -n $ns-$i link set eth0 up
  ip -n $ns-$i link set lo up
  [ $i = 4 ] || tc -n $ns-$i qdisc add dev eth0 root tbf rate "$rate" burst 512kb latency 20ms
done
"$slipway" init . --origin=10.9.0.{1,2,3}:7000 >/dev/null 2>&1
for i in 1 2 3; do
  ip netns exec $ns-$i "$slipway" origin --config origin-$((i - 1)).toml --data d$i &
  pids="$pids $!"
done
publish() { { time ip netns exec $ns-4 "$slipway" publish --overwrite "$@" >/dev/null; } 2>&1; }

mkdir big one
date +%N >one/file
publish one --prefix one >/dev/null
head -c 300M /dev/urandom >big/file
publish big --prefix big >big.time &
big=$!
echo "slowest beside it:" $(while kill -0 $big 2>/dev/null; do
  date +%N >one/file
  publish one --prefix one
done | sort -n | tail -1) "big: $(cat big.time)"
