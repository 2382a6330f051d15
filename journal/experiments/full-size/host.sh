#!/usr/bin/env bash
# host.sh NAME WORK RESULTS AT PLAN: one host's part in a plan. Run it on every host, with the same Unix time AT.
# Each line of the plan is "SECONDS STEP ARGUMENT...", and begins when the seconds of those before it have passed.
# Beside this script are hosts.txt, mirrors.txt, programs/, and in setups/ the folders that `slipway init` wrote and peers.secret.
name=$1 root=$2 results=$3 at=$4 plan=$5
cd "$(dirname "$0")" || exit
here=$PWD lab=$PWD/programs/slipway-lab
read -r _ role site _ < <(grep "^$name " hosts.txt)
ulimit -n "$(ulimit -Hn)"
mkdir -p "$root/tmp" "$root/trace" "$root/running" "$results"
export TMPDIR=$root/tmp SLIPWAY_TRACE=$root/trace
device=$(ip -o route get "$(getent hosts "$(grep -v "^$name " hosts.txt | head -1 | cut -d' ' -f1)" | cut -d' ' -f1)" | grep -o 'dev [^ ]*' | cut -c5-)
redirectors=$(awk '$2 == "redirector" { print "http://" $1 ":8000" }' hosts.txt)

until_time() { sleep "$(awk -v t="$1" -v d="${2:-0}" -v now="$EPOCHREALTIME" 'BEGIN { s = t + d - now; print (s > 0 ? s : 0) }')"; }
ports() { grep "//$name:" mirrors.txt | awk '{ sub(/.*:/, "", $1); print $1 }'; }
tenth() { grep -w relay mirrors.txt | awk -v turn="$1" 'NR % 10 == turn % 10' | grep "//$name:" | awk '{ sub(/.*:/, "", $1); print $1 }'; }
leads() { [ -n "$node" ] && curl -sm 1 http://127.0.0.1:7000/metrics | grep -q '^slipway_origin_leading 1'; }
signal() { kill "-$1" "$(cat "$root/running/$2")"; }

recall() { # the setup and program that `use` last chose
  read -r setup program <"$root/chosen"
  work=$root/$setup slipway=$here/programs/$program
  mkdir -p "$work"
  export SLIPWAY_STATE=$work/state SLIPWAY_REPO=$here/setups/$setup/repo.toml SLIPWAY_KEY=$work/admin.key
  origins=$(grep -o '[a-z0-9]*:7000' "$SLIPWAY_REPO" | cut -d: -f1)
  node=$(grep -nx "$name" <<<"$origins" | cut -d: -f1)
}
start() { # PORT
  local args url mbit kind
  case $1 in
  7000) args=(origin --config "setups/$setup/origin-$((node - 1)).toml") ;;
  8000) args=(redirector --peer-secret setups/peers.secret $(printf -- '--peer %s ' $redirectors)) ;;
  *)
    read -r url mbit _ kind _ < <(grep "//$name:$1 " mirrors.txt)
    args=(mirror --advertise "$url" --key "$work/$1.key")
    [ "$kind" = relay ] || args+=(--no-relay)
    # Slow mirrors share their host's downlink, and would pass for fast ones whenever their neighbours were idle.
    ((mbit >= 100)) || args+=(--download-limit "${mbit}Mbit")
    ;;
  esac
  SLIPWAY_KEY='' "$slipway" "${args[@]}" --data "$work/$1" --listen ":$1" >>"$root/trace/$1.log" 2>&1 </dev/null &
  echo $! >"$root/running/$1"
}
grant() { "$slipway" grant mirror "$name-$1-$at" -o "$work/$1.key" --timeout "$2" >/dev/null || ! rm "$work/$1.key"; }
start_watched() {
  start "$1"
  "$lab" watch --mirror "http://127.0.0.1:$1" --pid-file "$root/running/$1" ${node:+--peer "$(paste -sd, <<<"$origins")"} >>"$root/trace/watch.log" 2>&1 </dev/null &
  echo $! >"$root/running/watch-$1"
}

step_shape() { # each server's uplink, by source port, with a queue of 50 ms
  sysctl -qw net.ipv4.tcp_congestion_control=cubic
  /usr/bin/python3 sample.py "$device" >>"$root/trace/host.samples" &
  [ "$role" != crowd ] || return
  tc qdisc add dev "$device" root handle 1: htb
  { grep "//$name:" mirrors.txt | awk '{ sub(/.*:/, "", $1); print $1, $3 * 1000 }'; [[ $role != near && $role != far ]] || echo 7000 500000; } |
    while read -r port kbit; do
      tc class add dev "$device" parent 1: classid "1:$port" htb rate "${kbit}kbit" burst $((kbit / 4 + 3000)) cburst $((kbit / 4 + 3000)) quantum 1500
      tc qdisc add dev "$device" parent "1:$port" bfifo limit $((kbit * 50 / 8 + 3000))
      tc filter add dev "$device" parent 1: protocol ip u32 match ip sport "$port" 0xffff flowid "1:$port"
    done
}
step_use() { # SETUP PROGRAM: end all servers, and start that origin
  for pid in "$root"/running/*; do [ ! -e "$pid" ] || { kill -KILL "$(cat "$pid")"; rm "$pid"; }; done
  echo "$1 $2" >"$root/chosen"
  recall
  [ -e "$SLIPWAY_KEY" ] || install -m 600 "setups/$setup/admin.key" "$SLIPWAY_KEY"
  sleep 1 # for their locks to go
  [ -z "$node" ] || start_watched 7000
}
step_import() { # flags for `slipway-lab tree`. The mirrors get their keys meanwhile.
  if [ "$role" = publisher ]; then
    cp "setups/$setup/founding.token" "$work"
    "$slipway" grant auditor founder -o "$work/founder.key" >/dev/null
    "$lab" tree "$@" >"$work/tree.tar" && "$slipway" publish --tar "$work/tree.tar" && rm "$work/tree.tar"
  fi
  sleep 3
  for port in $(ports); do grant "$port" 10s & done
}
step_mirrors() {
  for port in $(ports); do
    ({ [ -s "$work/$port.key" ] || grant "$port" 60s; } && start_watched "$port") &
  done
}
step_redirectors() { [ "$role" != redirector ] || start 8000; }
step_count() { # the bytes that an origin node has sent and its sockets, and what a mirror holds
  [ -z "$node" ] || echo "sent $(awk -v d="$device:" '$1 == d { print $10 }' /proc/net/dev), sockets $(ss -Htn state established | wc -l)"
  [ ! -e "$work/8080" ] || echo "holds $(du -sb "$work/8080" | cut -f1), version $(curl -sm 2 http://127.0.0.1:8080/latest)"
  [ "$role" != publisher ] || "$slipway" status --json | gzip >"$results/status-$at.json.gz"
}
step_clients() { # RUN SECONDS SESSIONS-AN-HOUR [FLAG...]
  [ "$role" != clients ] || sessions "$@"
}
step_stock() {
  [ "$role" != stock ] || sessions "$@" $(printf -- '--redirector %s ' $redirectors)
}
sessions() {
  mkdir -p "$results/$1"
  "$lab" load --region "$site" --out "$results/$1" --for "$2s" --sessions "$3" "${@:4}" >"$results/$1/output" 2>&1
}
step_lab() { # RUN LEAD COMMAND...: the schedule begins LEAD seconds from now
  [ "$role" = publisher ] || return
  mkdir -p "$results/$1"
  LAB_BEGIN=$((at + $2)) "$lab" "${@:3}" --binary "$slipway" --survivors --out "$results/$1" >"$results/$1/output" 2>&1
  gzip "$results/$1/lag.csv"
}
step_strike() { # SIGNAL WHOM AFTER FOR [EVERY TIMES]: WHOM has any of leader, relays and redirector
  for ((turn = 0; turn < ${6:-1}; turn++)); do
    local due=$((at + turn * ${5:-0})) struck=
    until_time $((due - 1)) "$3"
    [[ $2 != *leader* ]] || ! leads || struck=7000
    [[ $2 != *redirector* || $role/$site != redirector/eu ]] || struck=8000
    [[ $2 != *relays* ]] || struck+=" $(tenth $((at + turn)))"
    until_time $due "$3"
    for port in $struck; do signal "$1" "$port"; echo "$EPOCHREALTIME $1 $port"; done
    sleep "$4"
    for port in $struck; do if [ "$1" = STOP ]; then signal CONT "$port"; else start "$port"; fi; done
  done
}
step_pack() { # move the traces, samples and logs so far to the results
  cd "$root/trace" || return
  tar -c . 2>/dev/null | xz -3 >"$results/trace-$at.tar.xz"
  truncate -s 0 ./*
}

while read -r seconds step arguments; do
  [[ $seconds = [0-9]* ]] || continue
  until_time "$at"
  ([ ! -e "$root/chosen" ] || recall; "step_$step" $arguments) </dev/null 2>&1 | sed -u "s/^/$at $step: /" >>"$results/steps.log" &
  at=$((at + seconds))
done <"plans/$plan"
until_time "$at"
