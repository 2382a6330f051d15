#!/bin/bash
# Times publishes to three origin nodes. They and the publisher each have four cores and
# 2 Gbit/s, and are 2 ms apart, with 1,500-byte packets and CUBIC.
# Needs root and 18 cores, and slipway-lab and this folder's program on the PATH.
#   run.sh SLIPWAY_BINARY SCRATCH_DIR KIND:COUNT...
set -e
slipway=$(realpath "$1") dir=$(mktemp -d -p "$2") ns=ack$$ pids=
shift 2
trap 'kill $pids; wait; for n in 0 1 2 3 4; do ip netns del $ns-$n; done; rm -rf "$dir"' EXIT
cd "$dir"
export SLIPWAY_MARK_DIR=$dir SLIPWAY_REPO=repo.toml SLIPWAY_KEY=admin.key SLIPWAY_STATE=state
on() { echo "nsenter --net=/run/netns/$ns-$1 taskset -c $((4 * $1 - 2))-$((4 * $1 + 1))"; }

for n in 0 1 2 3 4; do ip netns add $ns-$n; done
ip netns exec $ns-0 acknowledge switch &
pids=$!
sleep 0.3
for n in 1 2 3 4; do
  ip -n $ns-0 link set port$n netns $ns-$n
  ip -n $ns-$n addr add 10.9.0.$n/24 dev port$n
  ip -n $ns-$n link set port$n txqueuelen 20000 up
  ip -n $ns-$n link set lo up
  ip -n $ns-$n route change 10.9.0.0/24 dev port$n congctl cubic
  tc -n $ns-$n qdisc add dev port$n root tbf rate "${RATE:-2gbit}" burst 256kb latency 50ms
done
"$slipway" init . --origin=10.9.0.{1,2,3}:7000 >/dev/null 2>&1
for n in 1 2 3; do
  $(on $n) "$slipway" origin --config origin-$((n - 1)).toml --data d$n 2>>"${LOG:-/dev/null}" &
  pids="$pids $!"
done

slipway-lab tree --files 5000 --serial serial | $(on 4) "$slipway" publish --tar - >/dev/null 2>&1
head=1
for step in "$@"; do
  for _ in $(seq "${step#*:}"); do
    slipway-lab change "${step%:*}" --serial serial >change.tar
    sync change.tar
    sleep "${GAP:-0.3}"
    $(on 4) acknowledge time $head "$slipway" publish --tar change.tar --base $head 2>>"${LOG:-/dev/stderr}"
    head=$((head + 1))
  done | tee -a "${LOG:-/dev/null}" >times
  head=$((head + ${step#*:}))
  echo -n "${step%:*}, median (worst) ms:"
  column=1
  for name in printed exited first second third served; do
    cut -d' ' -f$column times | sort -n | awk -v name=$name '{t[NR] = $1} END {printf " %s %d (%d)", name, t[int((NR + 1) / 2)], t[NR]}'
    column=$((column + 1))
  done
  echo
done
