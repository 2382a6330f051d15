#!/bin/bash
# Times acknowledgements on three origin nodes whose links are shaped both ways,
# from a publisher 10 ms away. Needs root, and slipway-lab and ../delaylink on the PATH.
#   acknowledge.sh SLIPWAY_BINARY SCRATCH_DIR [KIND:COUNT ...]
# RATE, QUEUE, CC (the congestion control) and CROWD vary the links. DOWN_ONLY
# puts the queues beyond the senders, whose kernels then do nothing to keep them short.
set -e
slipway=$(realpath "$1") dir=$(mktemp -d -p "$2") rate=${RATE:-1200mbit} ns=ack$$ pids=
shift 2
trap 'kill $pids; wait; for n in hub 1 2 3 far; do ip netns del $ns-$n; done; rm -rf "$dir"' EXIT
cd "$dir"
export SLIPWAY_MARK_DIR=$dir SLIPWAY_REPO=repo.toml SLIPWAY_KEY=admin.key SLIPWAY_STATE=state TIMEFORMAT=%R
shape() { tc -n "$ns-$1" qdisc add dev "$2" root tbf rate "$rate" burst 512kb latency "${QUEUE:-50ms}"; }
for n in hub 1 2 3 far; do
  ip netns add $ns-$n
  ip -n $ns-$n link set lo up
  ip netns exec $ns-$n sysctl -qw net.ipv4.tcp_congestion_control="${CC:-bbr}"
done
ip -n $ns-hub link add br0 up type bridge
ip -n $ns-hub addr add 10.9.0.254/24 dev br0
ip netns exec $ns-hub sysctl -qw net.ipv4.ip_forward=1
for i in 1 2 3; do
  ip -n $ns-hub link add p$i up mtu 9000 master br0 type veth peer eth0 mtu 9000 netns $ns-$i
  ip -n $ns-$i addr add 10.9.0.$i/24 dev eth0
  ip -n $ns-$i link set eth0 up
  ip -n $ns-$i route add default via 10.9.0.254
  [ -n "$DOWN_ONLY" ] || shape $i eth0
  shape hub p$i
done
ip netns exec $ns-hub delaylink -rtt 10ms &
pids=$!
sleep 0.3
ip -n $ns-hub link set far netns $ns-far
ip -n $ns-hub addr add 10.9.1.254/24 dev near
ip -n $ns-hub link set near mtu 9000 txqueuelen 20000 up
ip -n $ns-far addr add 10.9.1.1/24 dev far
ip -n $ns-far link set far mtu 9000 txqueuelen 20000 up
ip -n $ns-far route add default via 10.9.1.254
[ -n "$DOWN_ONLY" ] || shape far far

"$slipway" init . --origin=10.9.0.{1,2,3}:7000 >/dev/null 2>&1
for i in 1 2 3; do
  ip netns exec $ns-$i "$slipway" origin --config origin-$((i - 1)).toml --data d$i &
  pids="$pids $!"
done
publish() { { time nsenter --net=/run/netns/$ns-far "$slipway" publish --overwrite --tar change.tar >/dev/null; } 2>&1; }
sent() { for i in 1 2 3; do ip netns exec $ns-$i awk '{print int($1 / 1e6)}' /sys/class/net/eth0/statistics/tx_bytes; done | xargs; }

slipway-lab tree --files 5000 --serial serial >change.tar
publish >/dev/null
leader=$(ip netns exec $ns-hub "$slipway" status | sed -n 's/^\([0-9.:]*\) .*leader.*/\1/p')
# IMPORT files are piped in on the leader's own machine, which outruns its link.
if [ -n "$IMPORT" ]; then
  start=$SECONDS
  slipway-lab tree --files "$IMPORT" | nsenter --net="/run/netns/$ns-${leader:7:1}" "$slipway" publish --tar - --prefix import >/dev/null
  echo "import on $leader: acknowledged after $((SECONDS - start)) s; MB sent: $(sent)"
  for i in 1 2 3; do
    until [ "$(ip netns exec $ns-hub curl -s 10.9.0.$i:7000/latest)" = 2 ]; do sleep 0.2; done
  done
  echo "on all nodes after $((SECONDS - start)) s; MB sent: $(sent)"
fi
# CROWD readers download from the leader throughout.
if [ -n "$CROWD" ]; then
  ip netns exec $ns-hub curl -sZ --parallel-immediate --parallel-max "$CROWD" "http://$leader/v/1/index?[1-100000]" >/dev/null 2>&1 &
  pids="$pids $!"
  sleep 30
fi
for step in "$@"; do
  echo "${step%:*}: $(for _ in $(seq "${step#*:}"); do
    slipway-lab change "${step%:*}" --serial serial >change.tar
    publish
  done | sort -n | xargs); MB sent by each node so far: $(sent)"
done
