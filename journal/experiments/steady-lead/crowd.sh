#!/bin/bash
# Sets a crowd of readers on each of three origin nodes, whose uplinks have a deep queue
# one hop away, and reports the queue, the publishes and each loss of a leader.
# Needs root, and slipway-lab on the PATH.
#   crowd.sh SLIPWAY_BINARY SCRATCH_DIR
# RATE, QUEUE, CC (the machines' congestion control), CROWD, LIMIT (the upload_limit) and SECONDS_TO_RUN vary it.
set -e
slipway=$(realpath "$1") dir=$(mktemp -d -p "$2") ns=crowd$$ pids=
trap 'kill $pids; wait; for n in hub {,hop}{1,2,3}; do ip netns del $ns-$n; done; rm -rf "$dir"' EXIT
cd "$dir"
export SLIPWAY_MARK_DIR=$dir SLIPWAY_REPO=repo.toml SLIPWAY_KEY=admin.key SLIPWAY_STATE=state TIMEFORMAT=%R
hub="nsenter --net=/run/netns/$ns-hub"
for n in hub {,hop}{1,2,3}; do
  ip netns add $ns-$n
  ip -n $ns-$n link set lo up
  ip netns exec $ns-$n sysctl -qw net.ipv4.tcp_congestion_control="${CC:-reno}"
done
ip -n $ns-hub link add br0 up type bridge
ip -n $ns-hub addr add 10.9.0.254/24 dev br0
"$slipway" init . --origin=10.9.0.{1,2,3}:7000 >/dev/null 2>&1
[ -z "$LIMIT" ] || sed -i "1i upload_limit = '$LIMIT'" origin-?.toml
for i in 1 2 3; do
  ip -n $ns-hop$i link add br0 up type bridge
  ip -n $ns-hop$i link add down up master br0 type veth peer eth0 netns $ns-$i
  ip -n $ns-hop$i link add name uplink up master br0 type veth peer p$i netns $ns-hub
  ip -n $ns-hub link set p$i up master br0
  ip -n $ns-$i addr add 10.9.0.$i/24 dev eth0
  ip -n $ns-$i link set eth0 up
  tc -n $ns-hop$i qdisc add dev uplink root tbf rate "${RATE:-100mbit}" burst 128kb latency "${QUEUE:-2s}"
  ip netns exec $ns-$i "$slipway" origin --config origin-$((i - 1)).toml --data d$i 2>log$i &
  pids="$pids $!"
done
slipway-lab tree --files 5000 --serial serial | $hub "$slipway" publish --tar - >/dev/null
for i in 1 2 3; do
  until [ "$($hub curl -s 10.9.0.$i:7000/latest)" = 1 ]; do sleep 0.2; done
done
for i in 1 2 3; do
  $hub curl -sZ --parallel-immediate --parallel-max "${CROWD:-100}" "http://10.9.0.$i:7000/v/1/index?[1-100000]" >/dev/null 2>&1 &
  pids="$pids $!"
done
sent() { ip netns exec $ns-hub cat /sys/class/net/p1/statistics/rx_bytes; }
before=$(sent) start=$SECONDS times=
sleep 10
while ((SECONDS - start < ${SECONDS_TO_RUN:-60})); do
  echo $SECONDS >f
  tar cf change.tar f
  times="$times $({ time $hub "$slipway" publish --overwrite --tar change.tar >/dev/null 2>&1 || echo -n failed: >&2; } 2>&1)"
  sleep 3
done
echo "one-file publishes, s:$times"
echo "node 1 sent $((($(sent) - before) * 8 / 1000000 / (SECONDS - start))) Mbit/s; its queue: $(tc -n $ns-hop1 -s qdisc show dev uplink | grep -o 'dropped [0-9]*\|backlog [^ ]*' | xargs)"
echo "losses of a leader: $(cat log? | grep -c 'no longer leads' || true)"
cat log? | grep -o 'reason=.*' | sort | uniq -c
