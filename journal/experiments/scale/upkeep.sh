#!/bin/bash
# upkeep.sh SLIPWAY FILES BYTES: on three origin nodes with so many random files, times a first backup, a replaced follower, a lost index, and a recount on the leader,
# each from a cold cache and beside five fixes a second. Run it in a network namespace of its own.
S=$1; dir=$(mktemp -d); cd "$dir" || exit; ip link set lo up
export SLIPWAY_REPO=$dir/conf/repo.toml SLIPWAY_KEY=$dir/conf/admin.key SLIPWAY_STATE=$dir/state SLIPWAY_MARK_DIR=$dir/marks
trap 'kill ${pid[@]} $fixer 2>/dev/null; wait; rm -rf "$dir"' EXIT
start() { $S origin --config "conf/origin-$1.toml" --data "o$1" 2>>"o$1.log" & pid[$1]=$!; }
stop() { kill "${pid[$1]}"; wait "${pid[$1]}"; }
status() { curl -s --noproxy '*' "127.0.0.1:70${1}0/status"; }
await() { until [ "$(curl -sf --noproxy '*' "127.0.0.1:70${1}0/latest" || echo 0)" -ge "$2" ]; do sleep .05; done; }
cold() { sync; find "$@" -name '*.pack' -exec dd if={} iflag=nocache count=0 status=none \; 2>/dev/null; }
ms() { date +%s%3N; }
fixes() { while sleep .2; do b=$(ms); echo "$b" > "fix$b"; tar c "fix$b" | $S publish --tar - >/dev/null; echo $(($(ms) - b)); done > fixes; }
timed() { # NAME COMMAND...
	cold o?; fixes & fixer=$!; b=$(ms); "${@:2}" >/dev/null; took=$(($(ms) - b)); sleep 1; kill $fixer; wait $fixer
	echo "$1: $took ms, $((megabytes * 1000 / took)) MB/s; slowest of $(wc -l < fixes) fixes $(sort -n fixes | tail -1) ms"
}
megabytes=$(($2 * $3 / 1000000))
$S init conf $(printf -- '--origin 127.0.0.1:70%s0 ' 0 1 2) >/dev/null 2>&1
for i in 0 1 2; do start $i; done
version=$(python3 -c "
import io, os, sys, tarfile
with tarfile.open(fileobj=sys.stdout.buffer, mode='w|', bufsize=1 << 16) as tar:
    for i in range($2):
        info = tarfile.TarInfo(f'pool/{i // 4000}/{i // 4}/{i}.bin'); info.size = $3
        tar.addfile(info, io.BytesIO(os.urandom(16).hex().encode() + os.urandom($3 - 32)))" | $S publish --tar -) || exit
for i in 0 1 2; do await $i "$version"; done
follower=$(status 0 | python3 -c "import json, sys; print(next(m['address'][-2] for m in json.load(sys.stdin)['members'] if not m.get('leader')))")
copy() { cat o0/store/packs/* | dd of=copy bs=1M iflag=fullblock conv=fsync status=none; }
timed "a plain copy" copy; rm copy
timed "first backup" $S backup backup; rm -r backup
restart() { start "$follower"; await "$follower" "$version"; }
stop "$follower"; rm -r "o$follower"; timed "replaced node" restart
stop "$follower"; start "$follower"; sleep "${SETTLE:-0}"; stop "$follower"
rm -r "o$follower/store/index"; timed "lost index" restart
leader=$(status 0 | python3 -c "import json, sys; print(next(m['address'][-2] for m in json.load(sys.stdin)['members'] if m.get('leader')))")
recount() { # a read finds that the packs with the first file are cut short
	truncate -s 16 $packs
	curl -s --noproxy '*' "127.0.0.1:70${leader}0/v/$version/pool/0/0/0.bin"
	for _ in {1..500}; do grep -q "counting the store" "o$leader.log" && break; sleep .02; done; grep -q "counting the store" "o$leader.log" || echo "no recount" >&2
	sleep .2; while status "$leader" | grep -q "recount\|damaged or missing"; do sleep .05; done
}
mark=$(curl -s --noproxy '*' "127.0.0.1:70$(((leader + 1) % 3))0/v/$version/pool/0/0/0.bin" | head -c 32)
packs=$(grep -laF "$mark" "o$leader"/store/packs/*); : > "o$leader.log"; [ "$2" -lt 50000 ] || timed "recount" recount
