#!/usr/bin/env bash
# host.sh NAME WORK RESULTS SETUP STEP [FLAG...]: one host's part in a step. Run it on every host at once.
# Beside this script are hosts.txt, mirrors.txt, slipway-lab, and the folder SETUP: what `slipway init` wrote, and that slipway.
set -u
name=$1 work=$2/$4 results=$3/$4 setup=$4 step=$5
shift 5
cd "$(dirname "$0")"
here=$PWD
read -r _ role site _ < <(grep "^$name " hosts.txt)
mkdir -p "$work/tmp" "$results"
export TMPDIR=$work/tmp SLIPWAY_STATE=$work/state SLIPWAY_REPO=$here/$setup/repo.toml
slipway=$here/$setup/slipway lab=$here/slipway-lab admin=$work/admin.key
origins=$(grep -o '[a-z0-9]*:7000' "$SLIPWAY_REPO" | cut -d: -f1)
node=$(grep -nx "$name" <<<"$origins" | cut -d: -f1)
mine() { grep "//$name:" mirrors.txt; }

start_origin() {
  "$slipway" origin --config "$setup/origin-$((node - 1)).toml" --data "$work/origin" --listen :7000 >>"$results/origin.log" 2>&1 &
  echo $! >"$work/7000.pid"
}
start_mirror() { # URL KIND
  local port=${1##*:} flags=()
  [ "$2" = relay ] || flags=(--no-relay)
  "$slipway" mirror --data "$work/$port" --listen ":$port" --advertise "$1" --key "$work/$port.key" "${flags[@]}" >>"$results/$port.log" 2>&1 </dev/null &
  echo $! >"$work/$port.pid"
}
leads() { [ -n "$node" ] && "$slipway" status --json --key "$admin" --timeout 3s | grep -q "\"$name:7000\",\"leader\":true"; }
every_tenth_relay() { grep -w relay mirrors.txt | awk 'NR % 10 == 0' | grep "//$name:"; }

case $step in
shape) # each server's uplink, by source port, with a queue of 50 ms
  set -e
  sysctl -qw net.ipv4.tcp_congestion_control=cubic
  device=$(ip -o route get "$(getent hosts "$(grep -v "^$name " hosts.txt | head -1 | cut -d' ' -f1)" | cut -d' ' -f1)" | grep -o 'dev [^ ]*' | cut -c5-)
  tc qdisc add dev "$device" root handle 1: htb
  { mine | awk '{ sub(/.*:/, "", $1); print $1, $3 * 1000 }'; [[ $role != near && $role != far ]] || echo 7000 500000; } |
    while read -r port kbit; do
      tc class add dev "$device" parent 1: classid "1:$port" htb rate "${kbit}kbit" burst $((kbit / 4 + 3000)) cburst $((kbit / 4 + 3000)) quantum 1500
      tc qdisc add dev "$device" parent "1:$port" bfifo limit $((kbit * 50 / 8 + 3000))
      tc filter add dev "$device" parent 1: protocol ip u32 match ip sport "$port" 0xffff flowid "1:$port"
    done
  ;;
up) # flags are for `slipway-lab tree`
  cp "$setup/admin.key" "$admin"
  ulimit -n "$(ulimit -Hn)"
  if [ -n "$node" ]; then
    start_origin
    "$lab" watch --mirror http://127.0.0.1:7000 --pid-file "$work/7000.pid" --peer "$(paste -sd, <<<"$origins")" >"$results/watch.log" 2>&1 &
  fi
  if [ "$role" = publisher ]; then
    [ ! -e "$setup/founding.token" ] || cp "$setup/founding.token" "$work"
    "$lab" tree "$@" >"$work/tree.tar" && "$slipway" publish --key "$admin" --tar "$work/tree.tar" || exit
    for share in 0.5 0.7; do
      until [ "$("$slipway" status --key "$admin" --json | grep -o '"url"' | wc -l)" -ge "$(wc -l <mirrors.txt)" ] || [ $SECONDS -gt 100 ]; do sleep 2; done
      "$slipway" status --key "$admin" --wait 1 --fraction $share --deadline 60s >/dev/null
      echo "$share of the mirrors after $SECONDS s"
    done
  fi
  mine | while read -r url _ _ kind _; do
    until curl -fsm 5 "http://$(head -1 <<<"$origins"):7000/latest" >/dev/null || [ $SECONDS -gt 90 ]; do sleep 1; done
    "$slipway" grant mirror "$name-${url##*:}" --key "$admin" -o "$work/${url##*:}.key" --timeout 60s >/dev/null 2>>"$results/grant.log" || exit
    start_mirror "$url" "$kind"
    "$lab" watch --mirror "http://127.0.0.1:${url##*:}" --pid-file "$work/${url##*:}.pid" >>"$results/watch.log" 2>&1 </dev/null &
  done
  ;;
measure) # RUN SECONDS 'LOAD FLAGS' LAB-COMMAND...
  run=$results/$1 seconds=$2 load=$3
  shift 3
  mkdir -p "$run"
  head -1 /proc/stat >"$run/cpu"
  (sleep "$seconds"; head -1 /proc/stat >>"$run/cpu") >/dev/null 2>&1 &
  case $role in
  clients) "$lab" load --region "$site" --for "${seconds}s" --out "$run" $load >"$run/output" 2>&1 & ;;
  publisher)
    while sleep 5; do "$slipway" status --key "$admin" --json | gzip >"$run/status-$(date +%s).json.gz"; done >/dev/null 2>&1 &
    "$lab" "$@" --key "$admin" --binary "$slipway" --out "$run" >"$run/output" 2>&1
    kill $!
    tail -c 12000 "$run/output"
    ;;
  esac
  ;;
strike) # SIGNAL AFTER FOR: the leader and a tenth of the relays
  (
    sleep $(($2 - 3))
    ! leads || echo 7000 >"$work/struck"
    sleep $(($2 - SECONDS > 0 ? $2 - SECONDS : 0))
    ports=$(cat "$work/struck" 2>/dev/null; every_tenth_relay | awk '{ sub(/.*:/, "", $1); print $1 }')
    rm -f "$work/struck"
    for port in $ports; do kill "-$1" "$(cat "$work/$port.pid")"; echo "$(date +%s.%N) $1 $port"; done
    sleep "$3"
    for port in $ports; do
      if [ "$1" = STOP ]; then kill -CONT "$(cat "$work/$port.pid")"
      elif [ "$port" = 7000 ]; then start_origin
      else start_mirror "http://$name:$port" relay; fi
    done
  ) >>"$results/strikes" 2>&1 &
  ;;
collect)
  mine | while read -r url _; do curl -sm 5 "$url/metrics" | grep -v '^#' | gzip >"$results/${url##*:}.metrics.gz"; done
  [ -z "$node" ] || curl -sm 5 "http://$name:7000/metrics" | gzip >"$results/7000.metrics.gz"
  [ "$role" != clients ] || tail -n 12 "$results"/*/output
  ;;
esac
