#!/usr/bin/env bash
# turns.sh NAME WORK RESULTS PROGRAM:RUN[:frozen]...: several turns, which all hosts begin at the same times. The first is at $AT, in Unix time.
name=$1 work=$2 results=$3
shift 3
at=$AT last=$(cat "$work/program")
for turn; do
  IFS=: read -r program run frozen <<<"$turn"
  while [ "$(date +%s)" -lt $at ]; do sleep 0.2; done
  "$(dirname "$0")/turn.sh" "$name" "$work" "$results" "$program" "$run" "$frozen" >"$results/$run.txt" 2>&1 &
  if [ "$program" = "$last" ]; then at=$((at + 58)); else at=$((at + 86)); fi
  last=$program
done
wait
