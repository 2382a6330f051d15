#!/bin/bash
# unshare -n run.sh PROGRAM: 11 responses of a stage, and after 2 s a reader, through a router's 40 Mbit/s. CC and QUEUE vary it.
unshare -n sleep 60 & R=$!; unshare -n sleep 60 & C=$!; sleep 0.3
r() { nsenter -t $R -n "$@"; }; c() { nsenter -t $C -n "$@"; }
ip link add s type veth peer rs netns $R; r ip link add rc type veth peer c netns $C
ip addr add 10.0.1.2/24 dev s; ip link set s up gso_max_segs 1; ip route add default via 10.0.1.1 congctl ${CC:-bbr}
r ip addr add 10.0.1.1/24 dev rs; r ip addr add 10.0.2.1/24 dev rc; r ip link set rs up; r ip link set rc up; r sysctl -qw net.ipv4.ip_forward=1
for i in 9 10 11 12 13; do c ip addr add 10.0.2.$i/24 dev c; done; c ip link set c up; c ip route add default via 10.0.2.1
r tc qdisc add dev rc root tbf rate 40mbit burst 16k latency ${QUEUE:-100ms}
$1 serve & S=$!; sleep 0.3
RATE= c $1 fetch 10.0.1.2:9000 s 11 14 > stage.$$ & F=$!; sleep 2
(sleep 5; [ -z "$V" ] || ss -tinH | grep -oP '10.0.2.\d+| rtt:\S+|minrtt:\S+|cwnd:\S+|retrans:\S+' | xargs -n6) &
c $1 fetch 10.0.1.2:9000 r 1 12; wait $F; cat stage.$$; rm stage.$$; kill $S $R $C
