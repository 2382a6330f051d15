#!/bin/bash
# Fills a relay's 400 Mbit/s uplink with 80 downloads, and prints how long each of
# some 10 MB changes takes to reach a mirror behind it. Needs root.
#   full-link.sh SLIPWAY_BINARY
set -e
slipway=$(realpath "$1") dir=$(mktemp -d) ns=full$$ pids=
trap 'kill -9 $pids; wait 2>/dev/null; for n in hub hop relay; do ip netns del $ns-$n; done; rm -rf "$dir"' EXIT
cd "$dir"
export SLIPWAY_MARK_DIR=$dir SLIPWAY_REPO=repo.toml SLIPWAY_STATE=state TIMEFORMAT=%2R
hub="nsenter --net=/run/netns/$ns-hub"
for n in hub hop relay; do
  ip netns add $ns-$n
  ip -n $ns-$n link set lo up
  ip netns exec $ns-$n sysctl -qw net.ipv4.tcp_congestion_control=reno
done
ip -n $ns-hop link add br0 up type bridge
ip -n $ns-hop link add name near up master br0 type veth peer eth0 netns $ns-relay
ip -n $ns-hop link add name far up master br0 type veth peer eth0 netns $ns-hub
tc -n $ns-hop qdisc add dev far root tbf rate 400mbit burst 128kb latency 100ms
ip -n $ns-hub addr add 10.9.0.1/24 dev eth0
ip -n $ns-relay addr add 10.9.0.2/24 dev eth0
for n in hub relay; do ip -n $ns-$n link set eth0 up; done
"$slipway" init . --origin 10.9.0.1:7000 >/dev/null 2>&1
start() { nsenter --net=/run/netns/$ns-"$1" "${@:2}" >/dev/null 2>>log & pids="$pids $!"; }
publish() {
  version=$($hub "$slipway" publish --key admin.key tree 2>>log)
  until [ "$($hub curl -s 10.9.0.1:8000/latest)" = "$version" ]; do
    ((SECONDS < 90))
    sleep 0.02
  done
}
start hub "$slipway" origin --config origin-0.toml --data origin
start relay "$slipway" mirror --data relay --listen 10.9.0.2:8000
start hub "$slipway" mirror --data leaf --listen 10.9.0.1:8000 --source http://10.9.0.2:8000
mkdir tree
head -c 50MB /dev/urandom >tree/big
publish
start hub curl -sZ --parallel-immediate --parallel-max 80 "http://10.9.0.2:8000/v/1/big?[1-10000]"
for change in 1 2 3 4 5; do
  head -c 10MB /dev/urandom >tree/$change
  sleep 2
  time publish
done 2>&1 | xargs echo "lag, s:"
