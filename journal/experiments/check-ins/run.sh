#!/bin/bash
# unshare -n run.sh SLIPWAY CHECK-INS FOLDER: 5,000 mirrors connect to one origin node at one moment, and 400 builders a second later.
# FOLDER keeps the grants between runs. FILES limits the node's open files. The node has the core NODE_CPU, and the callers LOAD_CPU.
set -eu
cd "$3"; ip link set lo up
[ -d conf ] || "$1" init conf --origin 127.0.0.1:12000 >/dev/null 2>&1
SLIPWAY_MARK_DIR=$PWD taskset -c "${NODE_CPU:-0}" prlimit --nofile="${FILES:-20000}" "$1" origin --config conf/origin-0.toml --data data >log 2>&1 &
node=$!; trap 'kill $node; wait' EXIT
if [ -f conf/0.key ]; then
  "$1" member vouch 127.0.0.1:12000 --repo conf/repo.toml --key conf/admin.key # a lone node doubts its disk after a stop
else
  "$2" conf grant 5000 0
fi
sleep 2; cpu() { awk '{print $14 + $15}' /proc/$node/stat; }; before=$(cpu)
moment=$(($(date +%s) + 5))
TIMEFORMAT=%R
while [ "$(date +%s)" -lt $((moment + 25)) ]; do # a publisher whose address the node has seen
  mkdir -p tree; date +%s%N >tree/file; sleep 0.3
  time "$1" publish tree --repo conf/repo.toml --key conf/admin.key --state state &>/dev/null || echo 999
done 2>&1 | sort -n | awk '{t[NR] = $1} END {print NR " publishes: median " t[int((NR + 1) / 2)] " s, worst " t[NR] " s"}' &
publisher=$!
taskset -c "${LOAD_CPU:-1}" "$2" conf builders 400 $((moment + 1)) &
taskset -c "${LOAD_CPU:-1}" "$2" conf mirrors "${MIRRORS:-5000}" $moment
wait $! $publisher
echo "the node: $(($(cpu) - before))0 ms of CPU"; grep VmHWM /proc/$node/status
