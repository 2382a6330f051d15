# Needs a build whose scrubStart is 3 s, or it waits up to ten minutes after each start.
. "$(dirname "$0")/lib.sh"
small o0 700m; small m1 700m
found 1 1 --retention 8s; mirror 1; M=http://127.0.0.1:8081 O=http://127.0.0.1:7000
files t/big 300 1000000; secret 60000 >t/big/a; secret 60000 >t/big/d3/bad; secret 60000 >t/big/z; slipway publish t; await --wait 1
mkdir e; secret 60000 >e/s; slipway publish e --stage e
scrubbed() { body $1/status | python3 -c 'import json, sys; print(json.load(sys.stdin).get("scrubbed_at", "never"))'; }
read_mb() { awk '/^rchar/ {print int($2 / 1e6)}' /proc/${pid[$1]}/io; }
rot() { local f=$(holding $1 $2); printf rot | dd of=$f bs=1 seek=$(($(grep -boaF "$(head -c 32 $1)" $f | cut -d: -f1) + 99)) conv=notrunc status=none; }
pass() { local was=$(scrubbed $1) from=$SECONDS; soon 200 "[ \$(scrubbed $1) != $was ]"; echo "the pass ended after $((SECONDS - from)) s, and $(read_mb $2) MB"; }
sleep 40; crash o0 m1; rot t/big/z m1; rot t/big/a o0; origin 0; mirror 1; sleep 2
say a whole pass, over rot; pass $M m1; sleep 10; slipway status | grep scrub; grep -i 'damage\|repair' o0.log m1.log
crash o0 m1; for d in o0 m1; do exits 0 slipway verify --data $d/d; done; origin 0; mirror 1
say a kill and a stop, two thirds into a pass; sleep 55; read_mb m1; crash m1; kill ${pid[o0]}; wait ${pid[o0]}; origin 0; mirror 1; sleep 2
pass $O o0 & pass $M m1; wait $!
say a full disk, a takedown and expiry in a pass; crash o0 m1; origin 0; mirror 1; sleep 5; fill m1
slipway takedown big/d3/bad --reason x; is "bytes left" "$(holding t/big/d3/bad o0 m1)" ""; ls -l /proc/{${pid[o0]},${pid[m1]}}/fd | grep deleted
rm -r t/big/d3 t/big/d4?; slipway publish t --prune --allow-mass-delete; pass $M m1; rm m1/filler; await --wait 2
is "embargoed bytes on the mirror" "$(holding e/s m1)" ""; grep -i 'warn\|error' o0.log m1.log | tail
say a recovery; crash o0; rm -r o0/d; slipway recover --config keys/origin-0.toml --data o0/d --mirror $M --watch 0; origin 0; sleep 2; scrubbed $O; pass $O o0; slipway status | grep scrub
say done
