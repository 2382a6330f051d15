#!/bin/bash
# times.sh FILES EXPORT_DIR, with slipway and slipway-lab on the PATH
set -e; W=/dev/shm/export-big; rm -rf $W; mkdir -p $W; cd $W; X=$2
slipway init c --origin 127.0.0.1:38740 >/dev/null
export SLIPWAY_REPO=$W/c/repo.toml SLIPWAY_KEY=$W/c/admin.key SLIPWAY_STATE=$W/state SLIPWAY_MARK_DIR=$W/mark
slipway origin --config c/origin-0.toml --data o 2>o.log & O=$!
trap 'kill $O $F 2>/dev/null; wait; rm -rf $W $X' EXIT
slipway-lab tree --files $1 --bytes $(($1/10))kB --serial s | slipway publish --tar - 
t() { /usr/bin/env bash -c 'TIMEFORMAT="$0 %R s wall, %U user, %S sys"; time "$@" >/dev/null' "$@"; }
change() { slipway-lab change $1 --serial s | slipway publish --tar - --base $(slipway pin) ; }
t first slipway export $X
echo dirs $(find $X/current/ -type d | wc -l) files $(find $X/current/ -type f | wc -l); du -sm $X/.slipway $X/current/
change small; t link-new slipway export $X
echo both trees $(du -sm $X/trees)
for i in 1 2 3 4 5; do change small >/dev/null; t reuse-small slipway export $X --grace 0s; done
diffs=$(slipway diff 6 7 | wc -l); echo "a small change has $diffs paths"
for i in 1 2 3; do change routine >/dev/null; t reuse-routine slipway export $X --grace 0s; done
t nothing slipway export $X
slipway export $X --follow --grace 0s --trees 2 >f.out & F=$!
sleep 3
for i in 1 2 3 4 5; do v=$(change small); a=$(date +%s%N); until [ "$(tail -1 f.out)" = $v ]; do sleep 0.005; done; echo follow $((($(date +%s%N)-a)/1000000)) ms after publish; sleep 2; done
grep HWM /proc/$F/status; kill $F; wait $F
slipway get -o $W/got >/dev/null; diff -r --no-dereference $W/got $X/current/; rm -r $W/got; echo the tree is right
f=$(find $X/current/ -type f -size +0 | sed -n '1000{p;q}'); f=${f#$X/current/}
slipway takedown "$f" --reason t >/dev/null 2>&1; t takedown slipway export $X; ls $X/trees/*/"$f" || true
t adopt slipway export $X.2 --adopt $X/current --set-aside; rm -rf $X.2
