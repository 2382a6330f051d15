#!/usr/bin/env bash
# swap.sh NAME WORK RESULTS SETUP PROGRAM: restart one host's servers with another program, on the same data.
# It goes beside ../real-machines/host.sh, which first started them. With WATCH=1 it starts their watchers too.
set -u
name=$1 work=$2/$4 results=$3/$4 setup=$4 program=$5
cd "$(dirname "$0")"
ulimit -n "$(ulimit -Hn)"
export TMPDIR=$work/tmp SLIPWAY_STATE=$work/state SLIPWAY_REPO=$PWD/$setup/repo.toml
origins=$(grep -o '[a-z0-9]*:7000' "$SLIPWAY_REPO" | cut -d: -f1)
node=$(grep -nx "$name" <<<"$origins" | cut -d: -f1)
[ -n "${WATCH:-}" ] || cat "$work"/*.pid 2>/dev/null | xargs -r kill -KILL
sleep 2 # for their locks to go

start() { # PORT ARGUMENT...
  local port=$1
  shift
  "$PWD/$program" "$@" >>"$results/$port.log" 2>&1 </dev/null &
  echo $! >"$work/$port.pid"
  [ -z "${WATCH:-}" ] || ./slipway-lab watch --mirror "http://127.0.0.1:$port" --pid-file "$work/$port.pid" ${node:+--peer "$(paste -sd, <<<"$origins")"} >>"$results/watch.log" 2>&1 </dev/null &
}
[ -z "$node" ] || start 7000 origin --config "$setup/origin-$((node - 1)).toml" --data "$work/origin" --listen :7000
grep "//$name:" mirrors.txt | while read -r url _ _ kind _; do
  port=${url##*:}
  start "$port" mirror --data "$work/$port" --listen ":$port" --advertise "$url" --key "$work/$port.key" $([ "$kind" = relay ] || echo --no-relay)
done
