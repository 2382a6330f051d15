#!/bin/sh
# Usage: link.sh NEAR FAR RATE RTT, such as: link.sh origin mirror 100mbit 300ms
# Joins two existing network namespaces, as 10.99.0.1 and 10.99.0.2, until it is stopped.
set -eu
ip netns exec "$1" delaylink -rtt "$4" &
trap "kill $!" EXIT
trap exit INT TERM
sleep 0.3
ip -n "$1" link set far netns "$2"
end() {
	ip -n "$1" addr add "$3/24" dev "$2"
	ip -n "$1" link set "$2" txqueuelen 20000 up
	tc -n "$1" qdisc add dev "$2" root tbf rate "$4" burst 64kb latency 300ms
}
end "$1" near 10.99.0.1 "$3"
end "$2" far 10.99.0.2 "$3"
wait
