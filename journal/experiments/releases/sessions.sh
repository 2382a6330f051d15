#!/bin/bash
# sessions.sh LAB SLIPWAY SEED SERVER-CORES: whole sessions a second from a mirror, and then from nginx.
# The tree is a stand-in of 200,000 files in 2 GB, under $TMPDIR. Run the script itself on other cores.
set -eu
lab=$1 slipway=$2 seed=$3 cores=$4
home=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$home"' EXIT
cd "$home"
export SLIPWAY_REPO=c/repo.toml SLIPWAY_STATE=state

measure() {
	until curl -sf http://127.0.0.1:21410/latest >/dev/null; do sleep 0.2; done
	sleep 1
	"$lab" capacity --mirror http://127.0.0.1:21410 --for 3s --distinct 4000 --pid "$(pgrep -d, -P $! | sed 's/$/,/')$!" "$@"
	kill $!
	wait $! || true
}

"$slipway" init c --origin 127.0.0.1:21400 >/dev/null 2>&1
"$slipway" origin --config c/origin-0.toml --data origin 2>/dev/null &
"$lab" tree --files "${FILES:-200000}" --seed "$seed" --dir www/v/1 >/dev/null
"$slipway" publish www/v/1 --key c/admin.key >/dev/null
"$slipway" mirror --data mirror --once >/dev/null
taskset -c "$cores" "$slipway" mirror --data mirror --listen 127.0.0.1:21410 2>/dev/null &
measure verified unchanged catalog index

echo 1 >www/latest
echo "daemon off; user root; worker_processes 2; pid $PWD/nginx.pid; events {} http { access_log off; sendfile on;
	open_file_cache max=500; server { listen 127.0.0.1:21410 reuseport; root $PWD/www; } }" >nginx.conf
taskset -c "$cores" nginx -e stderr -c "$PWD/nginx.conf" &
measure unchanged catalog index
