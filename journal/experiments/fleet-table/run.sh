#!/bin/bash
# Usage: run.sh NAME LAB-ARGUMENTS...
# Runs the lab that $LAB names, with results in $RESULTS/NAME, and prints their digest.
out=${RESULTS:?}/$1
shift
mkdir -p "$RESULTS"
timeout -s INT -k 20 "${LIMIT:-600}" "${LAB:?}" "$@" --out "$out" >"$out.log" 2>&1
status=$?
echo "== ${out##*/}: exit $status after $SECONDS s"
[ $status = 0 ] || tail -n 1 "$out.log" | cut -c -200
python3 "$(dirname "$0")/digest.py" "$out"
