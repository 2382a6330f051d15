#!/usr/bin/env bash
# turn.sh NAME WORK RESULTS PROGRAM RUN [frozen]: one host's part in timing one program. Run it on every host at once.
# With "frozen", another tenth of the relays stops for 4 s in every 8.
name=$1 work=$2 results=$3 program=$4 run=$5 frozen=${6:-}
cd "$(dirname "$0")"
if [ "$(cat "$work/program" 2>/dev/null)" != "$program" ]; then
  ./swap.sh "$name" "$work" "$results" s "$program"
  echo "$program" >"$work/program"
  settle=10 warm=4
else
  settle=0 warm=0
fi
count=${COUNT:-12}
if [ -n "$frozen" ]; then
  (
    sleep $((settle + 4 * warm))
    for ((turn = 0; turn <= count / 2; turn++)); do
      ports=$(grep -w relay mirrors.txt | awk -v t=$turn 'NR % 10 == t % 10' | grep "//$name:" | awk '{ sub(/.*:/, "", $1); print $1 }')
      for port in $ports; do kill -STOP "$(cat "$work/s/$port.pid")"; done
      sleep 4
      for port in $ports; do kill -CONT "$(cat "$work/s/$port.pid")"; done
      sleep 4
    done
  ) >/dev/null 2>&1 &
fi
sleep $settle
./host.sh "$name" "$work" "$results" s measure "$run" $((4 * (count + warm))) "--sessions 32000" \
  lag --count "$count" --warm-up $warm --interval 4s --drain 12s --survivors ${CHANGE:+--change $CHANGE} |
  grep -E "^(acknowledged|100 Mbit/s or|1000 Mbit|100 Mbit|  in|origin nodes|gigabit|the origin sent|worst|slipway-lab)" | tr -s ' '
